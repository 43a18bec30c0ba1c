# A backlog whose watermark followed it stopped commit for good

- **Found by** the model-run check of a record of clients' requests.
- **Symptom.** A holding source sent its backlog in requests without a watermark or `Twinwarp-Source`. Once the node was short of memory,
  each got 503. The refusals kept the hold, so the commit point never moved and no memory was freed.
- **Cause.** The `AdmissionQueue` exempted the source that limits the commit point only if the request itself showed that it holds.
- **Fix.** The source's name decides.
- **Tests.** `test_backlog_whose_watermark_follows_it_is_committed` and `FlowTest.TheLimitingSourceIsAdmittedWithoutAWatermarkOrAHeader`.
- **Cost.** Such a backlog can now [exceed the budget](overload_exceeds_memory.md), like one with watermarks.
