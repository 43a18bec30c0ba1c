# `bottleneck` named the wrong station of a balanced plant

- **Found by** paired runs of each station's speed-up on random plants.
- **Symptom.** The named station gained most in 45 to 70% of the answers. Over one hour, even a sole candidate was wrong half of the time.
- **Cause.** It was always the first candidate, although an interval of such a plant rarely decides.
- **Tried.** [The critical path](../bottleneck.md#the-critical-path) is right in 49 to 88% of the answers, so it does not reach nine of ten either.
- **Fix.** `bottleneck` is null unless [the first candidate is decided](../bottleneck.md#naming-a-station). On 400 other plants, 109 of the 111 answers that still name a station are right.
  A what-if names the one that over half of its replications do. The candidates are unchanged, and so are the answers for earlier model versions and stored results.
- **A second find.** An independent model-run test showed that the first version named a station that only fills a store, or that waits for a slow source.
  `BusiestStationIsNotNamedIfAnotherObjectSetsTheOutput` has both.
- **Tests.** `StationLoadTest.OneShiftOfABalancedPlantGivesItsBottleneckOrNone`, `OnlyCandidateOfAnHourWithALongStopIsNoBottleneck` and `NamedBottlenecksOfRandomPlantsGainMost`.
  The first replaces an older assertion that one shift of the car plant names `framing-5`: each of 21 shifts now names it or none. Tests of the order now read the first candidate.
- **Cost.** Those nearly balanced plants get a name in 2% of the shifts, and 12% of the months. The tutorial's plant gets none over a shift, nor the car plant over 14 days, although the latter's first candidate is right.
- **Left.** The series of a what-if still has the station with the highest load, as documented.
