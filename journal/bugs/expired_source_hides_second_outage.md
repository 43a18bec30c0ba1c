# A source that had lost its hold hid its next outage

- **Found by** an independent model-run test, with two scripts.
- **Symptom.** A link returned briefly after a hold had expired. An MQTT bridge stored current values, and a gateway one old fault, which was resent. The next outage had an `observed_share` of 1 and no jobs.
- **Cause.** Those values ended the bad quality, but no current watermark started a hold, so none expired.
- **Fix.** The coordinator logs the silence of a source that has lost its hold and sends old watermarks, after `max_hold`. Time in which it waits for the cluster does not count.
  After a stall of its broker, the MQTT bridge also holds again at the commit point, as after a reconnect.
- **Undone.** A timeout of 2 s, which marked a healthy source between two requests of its backlog, and a timeout for sources that have never held, which may report only changes. An independent test showed both.
  A backlog that pauses equals one that has ended, so up to `max_hold` still counts as observed; a known issue has that.
- **Rejected.** No resend without a current watermark. A fault that clears within a backlog would keep bad quality until its next change.
- **Tests.** `SourceTableTest.LostSourceThatFallsSilentAgainIsLoggedAgain` and `test_holds_again_in_the_grace_after_a_stall`.
- **Cost.** A lost source that stays behind, and sends less often than every `max_hold`, has an outage after each request. After a stall beyond `max_hold`, commit waits for `--reconnect-grace`.
- **Limit.** A new epoch ends that timeout, since a returning coordinator otherwise marked a source that had continued elsewhere (`SilenceFromAnEarlierEpochIsNotLogged`).

## The time until that timeout

After one request of a backlog, these two gateways are equal until one of them sends again, and commit passes that time meanwhile.

| Gateway | Needs |
|---|---|
| Its link has failed again | Bad quality directly after the resend |
| It sends the rest 3 s later, and then holds, without repeating the unchanged state | The resent value, for good |

So no timeout serves both. Two designs would, and neither was built:

| Design | Why not |
|---|---|
| The resend holds the commit point for `max_hold` | Each flap of one link would stall the plant for 10 s, which the loss of the hold is there to prevent. |
| Bad quality follows each resend at once, and the primary stores the value a third time when the source holds | A counter's gate would close and open with each request, and a source that stays behind would never be observed again. |
