# An abandoned DELETE of a source ended a later hold

- **Found by** the model-run test that checks a record of requests against the promises.
- **Symptom.** A client gave up a `DELETE` on a slow link, and got 200 for a watermark from another node. Its next reading was `too_late`.
- **Cause.** A fence ordered a close only against other closes. A node acknowledges a holder's watermark without asking the coordinator.
- **Fix.** The coordinator sends the fence only after a wave has made all nodes forget the hold, so each later watermark registers. A higher one that
  arrived after that wave turns the close into a success without an effect. Any other waits until the close is applied or its fence expires.
  An applied close counts from its announcement, so a watermark that arrived later starts a new hold, unless it repeats an earlier one.
- **Tests.** `SourceCloseTest`.
- **Cost.** A `DELETE` takes two waves, which no longer wait for a `round_interval` above 100 ms. It has no effect while waves stall. After an abandoned one,
  a watermark that does not advance waits for up to 2.8 s, and may get 503. Not measured.
- **Rejected on paper.** Voiding the fence at each watermark: a source that keeps sending could never be closed.
- **Failed attempts.** A close without an effect at first voided the fences of other closes, whose retries then ended the hold. And an applied close
  at first counted from its write, so a later watermark that it overtook on the way to the coordinator got 200 and no hold.
