# Reads of a body that an inventory had omitted

**Found by** an independent model-run test of the rule that such a body has shipped, and that a later read revokes its job.

## A sink's reader counted it twice

- **Symptom.** The reader returned from an outage and sighted four omitted bodies: 12 jobs for 9. 436a7b59 has 9, since it credits no omitted body.
- **Cause.** The sink's own total of jobs included the credited bodies. The recall did not lower it, so the sink undid the recall.
- **Fix.** That recall lowers the total.
- **Test.** `InventoryTest.ReturningSinkReaderCountsOmittedBodiesOnce`.

## Any read revokes the job

- **Symptom.** Two omitted bodies had really shipped, and the reader of an unconnected line sighted them: 7 jobs for 9, as with 436a7b59. A reused tag does the same.
- **Not fixed.** A reused tag and a body that was taken off the line send the same read. Another line could be told apart, but an object knows only four of the sinks that it reaches; that was not built.
  A recall also has no effect if an edit has replaced the sink meanwhile.
- **Expected failure.** `InventoryTest.SightingInAnotherLineKeepsTheJobOfAnOmittedBody`.
