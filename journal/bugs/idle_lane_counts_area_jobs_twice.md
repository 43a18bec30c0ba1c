# A spare lane without a reader made its area count a third too many jobs

- **Found by** an independent model-run test.
- **Symptom.** Two lanes with readers did all the work, and their area had 398 jobs for 300 bodies.
- **Cause.** The reader behind the lanes sighted a body early. Its pull tried the inputs in turn, and took the next body through the spare lane. That body's own lane then took it back.
- **Fix.** A pull for a known body first tries the input whose lane has it.
- **Test.** `LanePullTest.SightingPullsFromTheLaneOfItsBody`.
- **Cost.** Model version 6. At a merge, such a pull looks at up to 64 objects of each lane.
