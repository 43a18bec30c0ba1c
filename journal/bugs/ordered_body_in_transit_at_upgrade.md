# An upgrade overlooked the parts in transit

- **Found by** the model-run test of the plant model. In a plant without readers, an ordered body was in a transfer at the upgrade. After 5,000 later orders, its resent order built it again. The transfer also showed `starved`.
- **Cause.** The migration to model version 4 registered only the bodies in an object's slots, and gave a transfer no expected arrival.
- **Fix.** It also announces the ordered bodies in transit, and records the arrivals.
- **Test.** `OrderIdsTest.BodyInATransferAtAnUpgradeIsNotBuiltAgain`.
- **Cost.** The migration copies each state once; not measured.
