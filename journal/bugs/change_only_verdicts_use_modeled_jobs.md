# Verdict rates were wrong if a sensor reported only changes

- **Found by** the model-run test of known leftovers: `rework_rate` 0.074 for 0.1.
- **Causes.** Without a gate, the failures were divided by the modeled inspections. Also, consecutive failures are one change, and counted once.
- **Fix.** There is no estimate unless the sensor reports each part, or a gate in the main flow determined 80% of the inspections.
  If a sensor hardly ever repeats a verdict, each inspection counts with the last one.
- **Test.** `ConfoundersTest.VerdictChangesGiveARateOnlyIfAGateCountsTheParts`. It failed before.
- **Cost.** Such a plant without gates keeps its modeled rates. Each inspection searches up to 256 objects in each direction. Speed was not measured.
- **Left.** A gate on another object counts even while it is silent. The live twin sends one body to repair for each change.
- **Fixed since.** A silent gate no longer counts; see [outside_causes_distort_estimates](outside_causes_distort_estimates.md).
