# A paused and cut-off node acknowledged a watermark that started no hold

- **Found by** the model-run test of the fix of `evicted_node_acknowledges_watermark`. 37eeff9 has the bug too.
- **Symptom.** With a `failure_timeout` of 0.7 s or 1 s, a node was cut off and paused for 1.4 s, and a source was deleted. That node answered
  the next watermark with 200, and a later reading was `too_late`, in 8 of 8 attempts; with the fix, in none.
- **Cause.** A node's timeouts omit its suspensions, so it noticed the cut after the close's wait had ended. It distrusted its holds for only 1 s after a suspension.
- **Fix.** A node asks the coordinator about a hold again once its suspensions since the last such request total `failure_timeout`.
- **Test.** `SourceCloseTest.ANodeWhosePauseDelaysItsTimeoutsStartsTheNextHold`.
- **Cost.** One call to the coordinator for each source after such suspensions. Not measured.
