# Status listed a deleted source during a recovery

- **Found by** the model-run review of the fixes of holds, in a random run of sources and faults.
- **Symptom.** During a failover, status listed a source as holding after its `DELETE` had returned.
- **Cause.** A node that is elected again has the source table of its last tenure until its epoch is active.
- **Fix.** Status lists a holder only if the register has it.
- **Test.** `HoldFaultTest.AReturningCoordinatorListsNoClosedSource`.
- **Cost.** One binary search for each holder in a status (not measured).
- **Limit.** During a recovery, status may still omit sources or show old watermarks.
