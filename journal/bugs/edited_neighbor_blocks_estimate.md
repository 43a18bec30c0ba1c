# A neighbor's former cycle time prevented an estimate

- **Found by** the model-run test of the plant model. A station had been out of service once, and an edit then made it faster. The counter behind it never got a `cycle_time` estimate.
- **Cause.** The counter kept the values that the station had reported at its return. Only an object with a change in effect reports again after an edit, so the former cycle time explained every interval.
- **Fix.** An edit discards the reported values that differ from the plant file. Objects with a change in effect report them again.
- **Test.** `OutdatedValuesTest.FormerCycleTimeOfANeighborPreventsNoEstimate`.
- **Cost.** A slowdown that ended between the line's last survey and an edit can be forgotten for that one survey.
