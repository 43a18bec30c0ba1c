# A `declare-lost` that had timed out was chosen later

- **Found by** a model's review of the promise that a failed declaration has no effect.
- **Symptom.** The request got 503, and `lost_nodes` listed the node later.
- **Causes.** A fence lasts 2.8 s from its issue, which may be at the end of the request. And a coordinator that had lost its quorum still sent the write,
  which any later election could adopt from one voter.
- **Fix.** The declaration carries its request's deadline, by the coordinator's clock. The coordinator first has a quorum store a write without an effect,
  and then writes the declaration only before that deadline.
- **Tests.** `DeclarationTimeoutTest`.
- **Cost.** One more write to the register for each declaration. Not measured.
- **No fix exists** for a fault during the last write or its response: whichever message decides, its sender cannot tell a lost message from a lost
  acknowledgement. A confirmed status then shows the outcome, because an election overwrites a value that it does not adopt.
