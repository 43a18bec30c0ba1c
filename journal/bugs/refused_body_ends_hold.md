# A source lost its hold while its bodies were refused unread

- **Found by** the model-run work on [a related bug](backlog_without_watermark_stops_commit.md).
- **Symptom.** While other uploads filled the quota of bodies, a source got 503 for longer than `max_hold` and expired, although
  a 503 keeps the hold. The commit point then passed its backlog.
- **Cause.** For such a refusal, the node took the source only from `Twinwarp-Source` or the URL. The header is optional, and JSON names the source in the body.
- **Fix.** The node looks for `source` in the first 2 KiB of the body. If it is not there, it discards the body as it arrives, and looks in the last 2 KiB.
- **Tests.** `test_source_keeps_its_hold_while_its_body_is_refused` and `ReadingsParserTest.FindsTheSourceInAFragment`.
- **Cost.** A refused body that does not start with its source is received to its end; not measured.
- **Remaining.** A compressed JSON body still needs the header, as [documented](../../docs/ingest.md#overload).
