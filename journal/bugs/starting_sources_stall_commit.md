# Commit stood while sources registered

- **Found by** the model-run test of scale.
- **Symptom.** The lag reached 2.1 to 4.1 s while 10,000 sources started on 80 nodes.
- **Cause.** A new holder stayed at the commit point until its report followed the register write, and registrations overlapped.
- **Fix.** The registration carries the watermark, capped before the request's readings.
- **Test.** `HoldFaultTest.CommitContinuesWhileSourcesRegister`.
- **Cost.** One field in each registration; not measured.
