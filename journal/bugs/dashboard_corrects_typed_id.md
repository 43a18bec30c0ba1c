# The dashboard corrected the typed ID, and without a confirmation

- **Found by** an independent model-run test in Chromium.
- **Symptom.** After a search for `p6-0`, a move committed a new body `p6-0`, and a removal did nothing. One click emptied an object of the live twin.
- **Cause.** The search corrects an ID's case, but the card of corrections got the typed text.
- **Fix.** It gets the ID of the answer. Removing a body and emptying an object ask first.
- **Tests.** `test_correction_names_the_body_that_the_search_found` and `test_emptying_an_object_needs_a_confirmation`.
