# A counter's jump after a silent weekend counted as production

- **Found by** the model-run test of known leftovers: 30,120 bodies shipped where 3,780 were possible.
- **Cause.** Ten times the modeled speed was accepted over any interval.
- **Fix.** Beyond 1,000 jobs, the limit is twice the higher of the modeled speed and the counter's average over about 100 cycles.
  An increase that only this limit rejects still enters the average, so a rarely sampled, fast counter is accepted from its next sample on.
- **Tests.** `InputBoundsTest.JumpAfterALongSilenceIsNoProduction` failed before. `FastCounterKeepsItsSpeedDuringALongSilence` guards valid input.
  `LargeBacklogIsServedOverTime` relied on the bug; its 39,000 jobs now follow 30 days of silence instead of 3.
- **Cost.** One valid sample is ignored if it exceeds that limit. Record kind 83 in model version 4. Speed was not measured.
- **Left.** A corrupt increase below the limit has the same readings as production during an outage.
