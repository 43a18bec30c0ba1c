# A stored body with over 2,097,151 components was misread

- **Found by** the model-run review of the cases that fixes leave. A stored `unit_count` of 16,777,214 was read as 2,097,150.
- **Cause.** The [depth of repair loops](nested_repair_loops_count_twice.md) took three of its 24 bits.
- **Fix.** The depth is in six bits of the slot's `verdict` byte and of the message's `flag` byte, which are 0 in all released data.
- **Tests.** `ConservationTest.StoredBodyKeepsAndReachesTheMaximumUnitCount` and `LoopKpisTest.AreasCountABodyOnceAtTheMaximumLoopDepth`. Both failed before.
- **Cost.** Each hand-off copies one more bit-field. Speed was not measured.
