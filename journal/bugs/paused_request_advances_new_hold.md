# A request from before a close advanced the next hold

- **Found by** the model-run review of the fixes of holds, after one `too_late` in a random run of sources and faults.
- **Symptom.** A request with a watermark 30 s ahead waited in a paused node. The source was deleted and held again with a correct clock.
  When the node resumed, the new hold jumped ahead and the source's readings were `too_late`.
- **Cause.** The coordinator compared a request with the closes only if its source did not hold. Admitted watermarks had no version.
- **Fix.** A request that may precede a close gets 503 also if its source holds. Admitted watermarks carry the version, like reports.
- **Test.** `HoldFaultTest.ARequestFromBeforeACloseDoesNotAdvanceTheNextHold`, with one case for each cause. Only that test showed the second.
- **Cost.** Two new fields on the wire, and a search of the closes for each registration (not measured).
- **Limit.** A request that the network delivers after the close cannot be told from one of the new hold.
