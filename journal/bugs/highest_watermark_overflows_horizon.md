# The highest watermark overflowed the admission horizon

- **Found by** UBSan, in the regression test of [highest_watermark_hides_outage](highest_watermark_hides_outage.md).
- **Symptom:** a signed overflow in `FlowController::record_report`, while the only holder had a watermark near the highest time.
  Under overload, the horizon would then have been negative until that hold ended.
- **Cause:** a holder keeps a watermark in the far future for `max_hold`, and the controller added its window to it.
- **Fix:** flow control takes no watermark beyond `max_ahead`, after which no reading is admitted.
- **Test:** `HoldTest.EachHoldThatEndsWithTheHighestWatermarkIsLogged`, under UBSan.
- **Cost:** none.
