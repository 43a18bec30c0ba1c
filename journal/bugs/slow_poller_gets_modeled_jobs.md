# A slow poll, or one that closed twice, got modeled jobs

- **Found by** an independent model-run test. Release 436a7b59 did not have it.
- **Symptom.** A station whose counter stood still got 10 jobs in 12 s if each poll took 2.2 s, and 15 in 32 s if it used two `Writer`s.
- **Cause.** Only a hold of under 2 s counted as a poll, and the interval was that between the last two closes.
- **Two inputs.** A poll of 5 s each 25 s, and a connector that runs for 5 s, returns after 20 s and then stops, give the coordinator the same watermarks and closes.
  The first must have no outage, and the second one at once.
- **Fix.** The `DELETE` states that it ends a poll, with `Twinwarp-Poll: true`. The Python `Writer` sets that unless it has written one sensor again after more than 2 s,
  so that unchanged programs work; `is_poll` overrides it. The interval is the longest recurring one of the last 16 absences, which an overdue poll no longer erases.
  Absences under 0.5 s are left out. Without that, a double poll had a second outage, and one modeled job, before its interval recurred.
  The last absence counts too unless it was overdue. An independent test showed that a poller which doubled its pauses otherwise got 17 modeled jobs (`APollerThatBacksOffHasNoFurtherOutage`).
- **Tests.** `CloseOutageTest.AStatedPollMayLastLongerThanItsTimeout`, `APollOfSeveralHoldsHasNoOutageOnceItsIntervalRecurs`, `APollersOutagesDoNotExtendItsTimeout`,
  `test_second_slow_poll_of_a_writer_starts_no_outage` and `test_close_states_whether_the_writer_was_a_poll`.
- **Cost.** Up to 64 bytes more for each poller in the register. A `Writer` that is no poller, but writes each sensor once in two consecutive runs, has its second outage late, by `max_hold` plus twice its absence.
  Two outages of equal length within 16 polls equal polls in bursts, so a third one is missed.
- **Limit.** Without the header, a hold must still be brief, so a slow poller over plain HTTP needs the upgrade step. A poll may have 16 holds; with pauses of over 0.5 s, eight, and it is then expected only from the third on.

None of these was built:

| Option | Why not |
|---|---|
| Only a header decides, and the rule for brief holds is deleted | Pollers over plain HTTP that work today would get modeled jobs. |
| A hold of any length is a poll if its absence is longer | A streaming connector that runs briefly twice would count as observed for twice its absence. |
| A query parameter instead of the header | Earlier releases refuse an unknown one, so the new package could not close a source there. |
| The longest of the last absences, recurring or not | One outage of an hour would hide the next one for two hours. |
| The primary marks the sensors that a hold has sampled repeatedly | It needs no client, but that history is lost in a failover, and the sensors of one source would get different outages. |
