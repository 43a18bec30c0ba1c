# Repeated stalls of the broker froze the bridge's watermark

- **Found by** the model-run review of the connector fixes. No release has the bug.
- **Symptom.** With a broker that was paused for 0.45 s of each second, the commit lag reached 16.6 s and the bridge lost its hold.
- **Cause.** Each silence invalidated all markers until the end of its grace, and the next silence came before that.
- **Fix.** Each silence has its own grace. A marker within it counts as the last marker before it, so the watermark passes
  a silence when its grace ends, also during a later one.
- **Test.** `BridgeWatermarkTest.RepeatedPausesDelayTheWatermarkByOneGrace`.
- **Cost.** None known; not measured.
