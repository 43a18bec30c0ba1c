# A heartbeat whose body was delayed released later readings

- **Found by** a review of the promises about holds.
- **Symptom.** The last byte of an empty batch with `max_disorder` came 3 s late, and the source's next reading was `too_late`.
- **Cause.** The heartbeat counted from the end of its body.
- **Fix.** It counts from the arrival of its headers.
- **Test.** `test_delayed_heartbeats.py`.
- **Cost.** One more read of the clock for each request; not measured.
- **Limit** (script `delayed_heartbeat_refuses_readings`). A heartbeat without a timestamp whose headers are delayed too gives the node the same bytes at the same times as one
  that was sent later. No rule can advance the watermark for one and not for the other. `max_disorder` must cover that delay, or
  the heartbeat must have a `watermark`. [hold-expiry.md](../hold-expiry.md) has a rejected alternative.
- **Fixed since,** in part. A heartbeat that ends an unusually long silence, in which commit has waited for over 2 s at the source's last watermark at that node, counts from the previous request (`SilenceTableTest`, and
  `test_a_delayed_heartbeat_releases_no_later_reading`, which replaces a test that expected the refusal). That costs the lag of one further interval when a source slows down.
  Always counting from the previous request would be exact, but takes a source with a heartbeat each second beyond a lag of 2 s.
  The first version judged only the silence at the node. An independent test sent heartbeats to 20 nodes in turn, and lost the hold without any fault (`RequestsToOtherNodesEndASilence`).
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
- **The two cases that stay** have no fix. A heartbeat that is 1.4 s late equals one of a source that sends each 1.4 s, and one that is 3 s late directly after the hold's start equals the second of a source that sends each 3 s.
  Counting either from the previous request adds a whole interval to the lag of such sources. The reading is refused with `too_late` and archived, not lost silently.
