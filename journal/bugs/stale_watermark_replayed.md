# An epoch repeated a watermark from before the hold

- **Found by** the model-run test of commit.
- **Symptom.** A drain gave a holder a watermark of one hour ahead, which it had sent before its clock was corrected. Its backlog was `too_late`.
- **Cause.** Nodes repeat their highest watermark at each epoch, and reports named no hold.
- **Fix.** A hold is identified by the `source_version` at its start, which the register keeps. A report with a lower version is ignored.
  A watermark beyond `max_ahead` is never repeated.
- **Test.** `HoldFaultTest.AnEpochRepeatsNoWatermarkFromBeforeTheHold`, also with a `DELETE` through another node.
- **Cost.** One integer in each report, and for each holder in the register; not measured.
- **Failed attempt.** The first version lost the version when it merged reports. The test showed that.
