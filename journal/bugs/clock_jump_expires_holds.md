# A clock jump after a restart expired holds

- **Finder:** the fault simulator, seed 120074411.
- **Symptom:** after a power cut, a holding source with `max_disorder` retried without a pause, and its backlog got `too_late`.
- **Cause:** the coordinator's monotonic clock jumped by 43 min before its first directive. No other node had a steady time yet, so
  `follow_median` took the jump for a step of the wall-clocks until those samples were 2 s old. Meanwhile directives had `is_now_behind`,
  no node knew the cluster's time, and each refused the source before it could report the request. `max_hold` was 2 s, so the hold expired.
- **Fix:** `HoldManager` extends all holds while the median has stepped and the clock's bound is behind.
- **Test:** `HoldClockJumpTest`. It also checks that a silent source expires afterwards.
- **Cost:** such a jump restarts the `max_hold` of a dead source. If two other control nodes are absent too, which exceeds the fault model,
  the condition can last until they return, and no hold expires meanwhile.
