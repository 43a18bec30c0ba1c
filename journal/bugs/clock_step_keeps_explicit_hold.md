# A source whose clock stepped back by 6 s kept its hold

- **Found by** the model-run test of b61210b.
- **Symptom.** The source sent readings and watermarks in separate requests. It still held after 15 s, and commit lagged by 6.1 s.
- **Cause.** Since b61210b, lower watermarks show a wrong clock only together with a late reading, which counted only in a request with a watermark.
- **Fix.** Every request of a named source reports its oldest new reading, and the coordinator keeps that until the next watermark.
- **Test.** `HoldFaultTest.ALateReadingWithoutAWatermarkShowsAWrongClock`.
- **Cost.** Named sources without watermarks now send reports too, merged into at most one message for each 60 ms and node. Not measured.
- **Limit.** A source that sends no reading at or before its earlier watermark has broken no promise, and its requests equal those of a source that
  allows for more disorder. It keeps its hold up to a lag of 2 s + `max_hold`.
- **Expected failure.** `identity/clock_step_without_reading_keeps_hold.py`. It passes on 37eeff9.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
