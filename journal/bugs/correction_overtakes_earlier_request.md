# A correction overtook acknowledged requests after a new epoch

- **Found by** an independent model-run test of the core.
- **Symptom.** Within 200 ms of a new epoch, a `move_to` was rejected although an earlier change had made room, and a body survived a later inventory.
- **Cause.** A new epoch issues input times beyond the former one's reservation, and did so 1 ns apart. A correction is logged 1 µs before its time.
- **Fix.** Input times are at least 2 µs apart.
- **Test.** `StaleNodeTest.InputTimesOfANewEpochLeaveRoomForACorrection`.
