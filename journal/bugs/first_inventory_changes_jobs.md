# A first inventory revoked real jobs, or shipped the guessed initial parts

- **Found by** an independent model-run test of [another fix](inventory_leaves_area_jobs_wrong.md), which had caused it. No release has it.
- **Symptom.** A twin that had started on a running line had 5 jobs for 25 after its first inventory. An empty inventory of a store with 30 `initial_parts` gave 30 jobs.
- **Two inputs that are equal.** A store has 20 bodies more than the model. Either (a) they were there at the start, or (b) the model has shipped 20 too early.
- **Cause.** The fix took (b) once the counter had passed that many bodies. All plants of the oracle start empty, so it could not object.
- **Fix.** Gains correct the jobs only since an earlier inventory of the object, and if the counter has written off no job in between. Unreported scrap ends the correction. This replaces the bound by the counter's total.
- **A second find.** Three VINs that a later inventory omitted counted as shipped, and again after their return: 9 jobs for 6. An omitted real ID stays no job, unless an unknown body in that object replaces it.
- **Tests.** `InventoryTest.OnlyALaterInventoryCorrectsTheJobsBehindACounter`. The oracle has a fourth origin of IDs, with an inventory at the start, which the tests of the first fix now use.
- **Cost.** Case (b) keeps its jobs, as in earlier releases. It is an expected failure, and [since](inventory_loses_exchanged_bodies.md) listed as `undetermined`.
