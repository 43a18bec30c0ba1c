# An area's inventory takes a body that has just entered another area

- **Open.** Found by a review of [an earlier fix](area_token_affects_other_area.md), and reproduced by an independent model-run test.
- **Cause.** The request is checked against the commit point, and takes effect later. A hold widens that window.
- **No fix was built.** Waiting for the commit point leaves the second before the inventory's time. A full fix logs the token's areas with the inventory, so that the model rejects the row.
- **Test.** `test_inventory_takes_no_uncommitted_body_of_another_area`, an expected failure.
