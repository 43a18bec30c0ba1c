# A token for one area took the bodies, orders and holds of another

- **Found by:** an independent model-run test.
- **Symptom:** An inventory of the token's own buffer withdrew the bodies of another area's buffer. Orders for its own
  source removed another source's plan, and so did an inventory with that plan's IDs. It closed another area's source, whose backlog was then late.
- **Cause:** The limit applied to the objects that a request names, not to those that it affects. Sources had no area.
- **Fix:** For such a token, the node lists the IDs that the committed state has outside its areas, and answers 403 if
  the request takes one. The register keeps the areas of the token that started each hold, and the coordinator refuses
  a close or a current watermark from a token that lacks one of them. A node acknowledges watermarks by itself only
  for the areas that the coordinator last accepted from it.
- **Test:** `test_area_token_takes_no_body_or_order_of_another_area` and
  `test_hold_belongs_to_the_areas_of_its_token`.
- **Cost:** One query of the whole plant for each inventory or plan of a token with areas (not measured). The register
  has each holder's name twice on a cluster with tokens.
- **[Fixed since](replacing_token_cannot_continue_hold.md):** A token that replaces one with more areas gets 403 until the former token's hold ends. The coordinator
  does not know which tokens are valid.
- **Not chosen:** Logging the areas with the readings and deciding in the model. That is exact also for what is not
  committed yet, but its refusal is only a discrepancy after a 200.
