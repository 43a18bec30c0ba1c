# large_state_below_event_rate, alarm_burst_exhausts_memory

- **Found by** the model-run stress test.
- **Showed** as three nodes above 1 GiB with a budget of 512 MiB: for a conveyor with 3,000 parts, or after one request of 150,000
  readings that each change an alarm.
- **Cause:** history batches and tails held a full state for each change, and the account left those out.
- **Fix:** states are delta-encoded, and a tail's changes and events are packed, counted and spilled; see [the design](../tail-states.md).
  The two scripts now peak at 50 and 126 MiB (one run each).
- **Tests:** `tests/end_to_end/storage/test_tail_memory.py` (248 MiB before, against a limit of 162), `ChangeCodecTest` and `EntryLogTest`.
- **Cost:** two new columns in `Changes`, in format and wire version 4; earlier data reads as before. A node that repairs its log
  raises its disk's format at once. Speed was not measured.
