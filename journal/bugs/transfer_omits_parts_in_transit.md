# A transfer's state omitted its parts in transit

- **Found by** the model-run review of the cases that fixes leave: `part_count` 0 for 5.
- **Cause.** Those parts are pending events, and an object's history has only its states.
- **Fix.** The live sender announces each part, as it did in plants with readers, and the transfer counts them. The record's key has the
  part's `unit_count` and flags. A read of the rolling forecast derives both from the pending events. Earlier history keeps its answers.
- **Tests.** `TransitTimeTest.TransferListsThePartsThatASearchFindsInIt` and `LargeTransferCountsThePartsThatItDoesNotList`.
  Only the reviewer's script was run without the fix.
- **Cost.** Without readers, one more event and 72 bytes for each part in a live transfer. Five local nodes, with one LP just below the limit of
  the event rate and 120 parts in each of 19 or 37 transfers, used 3.2 or 2.3 times the CPU time, and their data directory grew 1.5 or 2.4 times
  as fast. The commit lag stayed at 1.0 s. These are single runs of 20 s on a loaded machine.
- **Limit.** Without readers, and in a forecast, `parts` has at most 100 parts in transit; `part_count` has all. An arrival moves all
  records, so a transfer with 100,000 parts would save 7 MB for the rollback of each.
