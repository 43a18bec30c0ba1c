# A node that was cut off acknowledged watermarks

- **Found by** the model-run test of the core.
- **Symptom.** A drained node that was cut off with its parent answered heartbeats with 200, and the hold expired.
- **Cause.** It watched only that parent, which responded.
- **Fix.** A node acknowledges a watermark only if it has had a directive within a quarter of `max_hold` (1 to 5 s).
- **Test.** `HoldFaultTest.ANodeThatIsCutOffWithItsParentAcknowledgesNoWatermark`.
- **Cost.** Requests with a watermark wait, and then get 503, whenever waves stop for that long; not measured.
