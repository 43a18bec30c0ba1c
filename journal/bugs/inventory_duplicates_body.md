# An inventory put one ID in two places

An independent model-run test of tracking found the first case, and one of the known issues the second. Both need a plant without readers.

## The next order

- **Symptom.** An inventory listed the body of the next order, and freed the first station. The source built that order too.
- **Cause.** The credit of the freed slot reached the source one event before the report of the adopted ID, which goes through its home object.
- **Fix.** The home object starts the order when it decides the adoption, five event depths before the placement.
- **Test.** `InventoryTest.SourceDoesNotBuildTheOrderOfAListedBody`.

## A long transfer

- **Symptom.** `P0-120`, the 120th of 150 bodies in a transfer, was adopted again and shipped twice.
- **Cause.** A transfer knows the IDs of 100 parts in transit, and the census took a generated ID that nobody reported for an absent one.
- **Fix.** Such an object reports the census as incomplete. The origin of an unreported ID then decides: a number that it has yet to give is adopted, and any other is a `rejected_change`.
- **Two inputs are alike:** a body that is the 120th in the transfer, and one that has left the plant. Both are rejected while the census is incomplete. IDs from orders or readers are not affected.
- **Test.** `InventoryTest.RejectsGeneratedIdThatATransferMayHide`.
- **Cost.** One more broadcast in an incomplete census.
