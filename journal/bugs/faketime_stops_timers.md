# The fault `clock-step` stopped all timers of a node

- **Found by** `test_guarantees_hold_under_process_faults`, once on an overloaded machine that had been up for 45 minutes.
- **Symptom.** A minute after its clock had stepped back by 1 h and returned, a node was a primary in a recovery that never ended. Commit stood for 145 s, until the test's timeout.
  Since the step, that node had answered no poll of a what-if and had opened no connection, but it had still answered other messages.
- **Cause.** The harness, not the product. For a timer that is already due, Asio sets its timerfd to the absolute monotonic time 1 ns. libfaketime 0.9.10 subtracts the offset from that,
  despite `FAKETIME_DONT_FAKE_MONOTONIC`. With -1 h, the node's next tick so came when the machine had been up for 1 h. A real step does not change the monotonic clock.
  The first guess was a wait in the recovery, since the stall began at a coordinator's resignation.
- **Fix.** The harness preloads a `timerfd_settime` that makes the system call unchanged.
- **Test.** `test_clock_offset_does_not_delay_a_timer_that_is_due`.
- **Cost.** One run of the C compiler for each cluster with a clock fault.
