# An abandoned DELETE blocked an advancing watermark

- **Found by** the model-run test of the fix of `abandoned_delete_ends_later_hold`, which caused it.
- **Symptom.** Without a fault, a watermark just after an abandoned `DELETE` waited for 2.75 s and got 503.
- **Cause.** It had arrived before the announcement, so it waited for a close that the node never sent.
- **Fix.** The node withdraws the fence, and the announcement ends with its last fence. The requests with a 503 fell from 16 of 65 to 0 of 434.
- **Test.** `CloseAnnouncementTest.AWatermarkDoesNotWaitForAnAbandonedFence`.
- **Cost.** One call for each abandoned `DELETE`.
- **Remaining.** If a fault loses the fence or its withdrawal, such a watermark still waits for the expiry.
