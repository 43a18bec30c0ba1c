# Outages name their sources

**Problem.** The bad quality that marks an outage did not say whose outage it was, nor did a late reading say who had sent it.
The model ended all marks of an object together, and `restate` all marks of an LP and time. Both made unobserved time count as observed.

**Rule.** Only the source of an outage ends it. Each stored value binds its sensor to a source, and a close marks like a lost hold.

## Where the source is stored

Only the chosen options were built.

| Question | Chosen | Rejected | Why |
|---|---|---|---|
| Marks and late readings | A 32-bit hash of the name, in the unused bytes of the value | A record for each late request | It would be a second kind of entry for the archive's export, merges and backups. |
| The model | The primary gives a mark another sequence if a gate of its object has another source | The model compares the hashes | States and digests would then depend on a field that the JSON export lacks, so `simulate` could not reproduce them. |
| Late values of one timestamp | Their arrival time, in the same bytes | Sequences by position | A retry that is split differently would get other sequences, and so repeat pulses. |

The archive's identity ignores both fields. Equal readings keep the maximum of each, so equal sets still have equal pages.
A text has no unused bytes. It counts as a reading of the source that its sensor's mark names.

## When a close is logged

A close is dated at its `DELETE`, which is ahead of the other holders' watermarks. The first wave with a loss fixes its sensors and times on each primary,
and the wave that closes that time stores the marks. Only the chosen option was built.

| Option | Result |
|---|---|
| Store at once, in each wave that names the loss | The first design. The mark overrode a successor's earlier reading, and followed each later reading of a writer without a hold. |
| Date a close at the last watermark | Rejected: a close can overtake the last watermark, so a complete feed would release gates at a time that depends on the network. |
| Store at once, and repeat a successor's value after the mark | Rejected: an event cannot be repeated. |
| Plan at once, and store when the time is closed | Chosen. A source that holds again before then gets no mark, like a holder that is silent within `max_hold`. |

## An incomplete buffer

These two gateways forward the same bytes after an outage of 20 s: five pulses in the last 5 s.

| Gateway | Truth |
|---|---|
| Its station stood for 15 s | 5 jobs, all observed |
| Its ring buffer dropped 15 s | 20 jobs |

Pulses alone cannot decide that, so `restate` takes the first reading and names the interval in `warnings`.
A sampled value in the buffer decides it, since it continues during a stop. An analog value with a deadband then errs toward unobserved.

## Writers that poll

A close marked a poller's sensors after each poll, and a writer without a hold was never missed. Both now have one timeout: `max_hold` plus twice the interval.

| These send the same requests | Until | So |
|---|---|---|
| A script that writes once and ends, and a poller's first poll | The second poll | The first close marks. |
| A poller that has stopped, and one whose next poll is to come | The timeout | That time counts as observed, like the time between two polls. |
| A poller on a running station, and a writer of changes | A repeated value | Only a gate's repeat among nine evenly spaced readings arms the timeout. |

The coordinator keeps the pollers that close in the register, since only it knows whether one holds again. A primary keeps the interval of a writer without a hold in the sensor's binding, which its replicas have.
Only the chosen option was built.

| Option | Why not |
|---|---|
| A close marks, but releases no gate | A stopped connector would then give a running station no jobs. |
| The model releases a gate `max_hold` after a close | A poller with a longer interval keeps its modeled jobs, and its `observed_share` stays near 0. |
| Every silence of `max_hold` without a hold is an outage | Each stop of a station whose writer reports only changes would get modeled jobs. |
| A repeated state shows a poll, and the interval is kept after its run | The first version. An independent test got marks in real stops: a writer of changes repeats `fault=0` with each job, at the takt. |
| An overdue poll is dated when the coordinator notices it | The first version. It made an outage of the whole cluster an observed stop. It is now dated at its deadline, before an epoch's first wave. |
| A poll may take any time below its absence | A connector that runs one shift a day would count as observed for two days after its stop. So the `DELETE` of a slow poll [states that it is one](bugs/slow_poller_gets_modeled_jobs.md). |
| Two brief holds make a poller | The first version. It took a connector that restarts at once for one, which `HoldTest.ACloseIsLoggedAsAnOutageAlsoIfTheCoordinatorThenFails` showed. The absence must exceed the hold. |

## Limits

- A backup lacks the sources of sensors. After a restore, a gate's return therefore [ends no outage](bugs/restore_hides_outage_of_fault_source.md) of its object's `fault` sensor.
- A writer without a hold that reports only changes sends nothing whether it or its station has stopped, so it is not missed.
- The plan is in the primary's memory. If an epoch begins before a close is committed, a writer without a hold that has sent again since gets the mark after its newest reading.
- A member that has [lost the message](bugs/empty_primary_omits_outage_marks.md) with a changed binding keeps the former one until 250 ms into the next epoch.
- Any expired hold, but no close, marks a sensor whose source an earlier release has not recorded.
- The expiry of a hold marks the sensors of every area that are bound to its name, since a token with more areas may have continued it.
