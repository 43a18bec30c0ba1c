# A resumed machine uses the time of its suspension

- **Found by** the model-run test of the core, with a preloaded library that offsets a node's clocks.
- **Symptom.** A machine resumed after 65 s. Before it rejoined, a source's first watermark got 200 and started no hold, so the next reading
  was `too_late`. A line without a timestamp was `too_late`, a valid change got 400, and a speculative read described the plant 65 s earlier.
- **Cause.** A node detects a suspension as a gap of its monotonic clock, but `CLOCK_MONOTONIC` does not count a system suspension.
- **Fix.** `SystemClock` reads `CLOCK_BOOTTIME`, so such a suspension is handled like a paused process.
- **Test.** `tests/end_to_end/faults/test_machine_suspension.py`. It mocks the clocks; no real machine was suspended.
- **Cost.** As after a pause, these requests wait or get 503 for about a second after the machine resumes.
- **Remaining.** A hypervisor can stop all of a machine's clocks, which leaves the node no local evidence: `stopped_clocks_start_no_hold`.
  A fix would have to confirm the time with the coordinator before each answer that depends on it.
- **A failed attempt.** A node distrusted its time after a forward step of its wall-clock, until a later wave. That fixed the system suspension,
  but a time server's step then caused 503 on every node, and failed `ASourceWithADerivedWatermarkConfirmsAStepOfAllClocks`.
  It also cannot detect stopped clocks before the wall-clock is corrected.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
