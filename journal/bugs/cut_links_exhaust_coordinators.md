# Each coordinator rediscovered the same broken links

- **Found by** the model-run test of scale.
- **Symptom:** three cut links at two of 16 nodes stopped commit for 38 s.
- **Cause:** a link is broken after two failed epochs, and a coordinator resigns after four. The list was only in its memory.
- **Fix:** the coordinator sends the list, with each link's quarantine, to the other control nodes at every change and twice a second. A new coordinator
  adopts a list that is under 6 s old, and probes its links at once.
- **Test:** `LinkFaultTest.ANewCoordinatorKnowsTheBrokenLinks`.
- **Cost:** a wire message, only while a link is broken.
- **Rejected:** the register. The list affects only availability, and would be outdated after a restart of all nodes.
- **Not covered:** the quarantines of silent nodes, at most 8 s, still start afresh with each coordinator.
