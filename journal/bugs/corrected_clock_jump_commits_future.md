# A corrected clock jump confirms two wrong clocks

- **Found by** simulator seeds 90000987, 90015680 and 90018941: 3 of 20,000.
- **Symptom.** The commit point was 0.2 s, 10.6 s and 3 s after wall-clock minus `lateness`.
- **Cause.** A voter whose clocks jump, and whose wall-clock is then corrected, keeps the jump in its steady time until a recent wave
  reaches it. The coordinator took any such steady time for a step back of the wall-clock, and counted it toward the bound of three clocks.
  A right wall-clock so confirmed two wrong clocks, of which one was the coordinator's monotonic clock.
- **Fault model.** In the seeds, those voters were not yet members of a new epoch, so three or more machines were faulty. But the coordinator
  keeps a sample from before the new epoch's activation until the next one, so a script shows it with a repaired voter and two faulty machines.
- **Fix.** A steady time replaces the wall-clock only if it is within 2.5 s of the coordinator's own time. This can only lower the bound.
- **Tests.** The two `ClockSourceTest` cases `…DoesNotConfirmTwoWrongClocks`. The three seeds pass, with the simulator unchanged.
- **Cost.** If three wall-clocks step back and the coordinator's monotonic clock also jumps, commit stalls until the wall-clocks
  are right. That is beyond the fault model, and was not measured.
- **Remaining.** A corrected jump still counts if the coordinator's monotonic clock is ahead by the same amount, within 2.5 s, at the sample.
  With a third wrong clock, that should commit future time. Scripts that placed such a jump in each of the 130 ms before the voter
  rejoined, and the third fault after it, committed none. The simulator starts a third clock fault without waiting for a repair, so a seed can still reach it.
