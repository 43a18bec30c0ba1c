# A retry of line protocol was stored twice, or restored a cleared fault

- **Found by** the model-run review of the fix for [returning values](line_protocol_drops_returning_state.md), which caused it. No release has the bug.
- **Symptom.** A copy with another first line or a new heartbeat stored the `1 0` of one timestamp twice. A retry of `1` after `0` and some
  further requests stored `1 0 1`.
- **Cause.** Only the primary's 8 records of earlier requests identified a copy, and another first line or heartbeat proved a new request.
- **Fix.** The stored readings decide first, so neither a failover nor an evicted record matters. A sender proceeds in time order, so a new
  request shares at most one time of a sensor with them. Values behind a stored later time, or after a repeated earlier one, are copies.
  So is a stored run of good values with a timestamp finer than seconds. Otherwise an equal run is new only if the request repeats no older time of any sensor of that primary.
- **Tests.** `SequenceTest`: `OnlyAWholeSecondHasTheSamePulseTwice`, `RegroupedRetryOfSeveralTimesIsADuplicate`,
  `SplitRetryWithAFineTimestampIsADuplicate`, `RetryBehindALaterTimeRestoresNoValue` and `RetryThatRepeatsAnEarlierTimeRestoresNoValue`. `test_each_value_is_stored_once` now uses a whole second.
- **Cost**, not measured: one backward search of the tail for a request that repeats a stored time. A returning value that arrives after a
  later time of its sensor, and a second equal pulse with a timestamp finer than seconds, are duplicates, as in 37eeff9.
- **Left.** A regrouped retry that has only each sensor's newest time, a whole second: line_protocol_regrouped_retry_counts_twice.
  Its bytes are those of line_protocol_drops_returning_event, so one of the two must fail. So are those of a
  delayed copy of a single value and of a value that returns; see [line-protocol-identity](../line-protocol-identity.md).
- **Why the earlier fix stays.** Undoing it loses a pulse in plain use of Telegraf with `precision=s`, without any fault, and the sender can
  avoid that only with finer timestamps. The double count needs a failed request, and a sender that changes the start or the heartbeat of
  its retry, which Telegraf does not and the API has never allowed: "send the same batch". It changes no state's last value.
