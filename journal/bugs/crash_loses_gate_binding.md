# A crash lost a gate's source

- **Found by** the model-run test of the core.
- **Symptom.** The primary was killed just after a gate's first reading. The later lost hold was not logged, and the station was `down`.
- **Cause.** The binding was stored and sent up to 250 ms after the reading.
- **Fix.** It is stored and sent before the reading, on the same lane, and a replica stores it on receipt.
- **Test.** `HoldFaultTest.AGateKeepsItsSourceIfThePrimaryCrashesAfterTheReply`.
- **Cost.** One message and one write on each replica for a request that changes a gate's source; not measured.
- **Limit.** A new replica still gets older bindings 250 ms after the activation, from every node that has them.
- **Fixed since.** It gets them [with the tail](empty_primary_omits_outage_marks.md).
