# A shipped body with a generated ID was a further job if it returned

- **Found by** the author of [another fix](returned_body_has_first_trace.md), which had left it.
- **Symptom.** `move_to` for a shipped `P1-0` gave two jobs for one body.
- **Cause.** No object recorded how a generated ID had left, since a message to its home for each departure would slow every plant without readers.
- **Fix.** A live sink keeps one bit for each of the last 1,000 or so serial numbers of up to eight origins. A census asks the sinks that the listing object reaches, and the one with the bit recalls the job.
- **Test.** `InventoryTest.GeneratedIdRevokesAJobOnlyIfItHasShipped`, and `test_returned_body_with_a_generated_id_is_one_job`, which was an expected failure.
- **Cost.** Model version 6. 144 bytes for each origin of a sink, and one lookup of a record for each shipment.
- **Left.** An older ID, one that shipped before the upgrade, or one beyond four reachable sinks is still a new body.
