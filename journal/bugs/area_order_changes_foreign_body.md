# An area token's order changed the variant of another area's body

- **Found by** a review of [an earlier fix](area_token_affects_other_area.md), and reproduced by an independent model-run test.
- **Cause.** An order's ID was checked only against other areas' orders, but its attributes also correct any body with that ID.
- **Fix.** It is checked against their bodies too, unless a source in the token's areas has that order: an MES must be able to update its started orders.
- **Test.** `test_order_corrects_a_foreign_body_only_if_it_has_started_it`.
