# A source that restarted after a DELETE got no hold

- **Found by** the model-run test of commit.
- **Symptom.** Its first heartbeat waited in a restarting node and got 200. Its backlog was then `too_late`.
- **Cause.** The waiting request reported its watermark before it registered, so the registration looked like a repeat of a closed request.
- **Fix.** A request reports no watermark until its registration is decided.
- **Test.** `HoldFaultTest.AClosedSourceHoldsAgainThroughARestartingNode`.
- **Cost.** None known; not measured.
