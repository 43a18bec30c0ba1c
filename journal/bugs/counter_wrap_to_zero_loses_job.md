# A counter without `max` lost the job from 255 to 0

**Found by.** An independent model-run test: 254, 255, 0, 1 gave one job too few, without a discrepancy.

**Cause.** Without `max`, every fall to 0 was a reset.

**Fix.** A fall to 0 from the largest value of an unsigned 8-, 16- or 32-bit integer is a wrap.

**Test.** `GateTest.CounterSurvivesWrapsResetsAndCorruptValues`.

**Cost.** Two inputs remain ambiguous, and only `max` decides them. A shift counter that is reset at exactly 255 gains one job. A poll that sees 254 and then 0 is still a reset.
