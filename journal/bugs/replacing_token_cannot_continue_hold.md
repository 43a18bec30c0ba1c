# A token that replaced one with more areas could not continue its hold

- **Found by** a model-run review. Release 436a7b59 did not have it.
- **Symptom.** The connector got 403 until the hold expired, although the former token was revoked. Its buffered readings were then late.
- **Cause.** The register had only the areas of a hold's token.
- **Fix.** It also has the tokens that have advanced the hold. Once all are revoked, the hold passes to the next token.
- **Test.** `test_successor_continues_a_hold_once_its_tokens_are_revoked`.
- **Cost.** 16 characters in the register for each holder and token.
- **Limit.** While the former token is valid, its successor sends the same requests as a gateway of another area with the same source name, whose watermark would make the first one's readings late.
  Both get 403, and the message says to revoke the former token.
