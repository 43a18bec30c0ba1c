# The dashboard misread a mix and an object's contents

- **Found by** an independent model-run test of the clients, and reproduced in Chromium and Firefox.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The mix `sedan=60; suv=40` ran as two alternatives with one variant each | A semicolon separates the weights in an imported table, and the alternatives in the form | A list of mixes in which no name repeats can be either, so the form refuses it and shows both spellings | `test_typing_error_is_reported` and `test_list_of_mixes_that_share_a_name_is_compared` |
| "Set contents" with only `,` emptied the object without a confirmation | The form checked the text, not the list of IDs | It refuses a list without an ID | `test_list_without_an_id_is_refused` |
| There, `vin1` for `VIN1` withdrew that body, or left it elsewhere, and adopted another | IDs are case-sensitive, and only the search corrected their case | An ID gets the case of a body in that object. One with a lower-case letter is also searched in the plant. An exact match wins. | `test_contents_name_known_bodies_in_any_letter_case` |

- **Cost.** One read of the object before "Set contents", and one search for each further ID with a lower-case letter. If one of them fails, nothing is sent.
- **Limit.** An ID in upper case is not searched outside the object, so it does not find a body there whose real ID has lower-case letters. "Load an inventory" and the API take IDs as they are.
