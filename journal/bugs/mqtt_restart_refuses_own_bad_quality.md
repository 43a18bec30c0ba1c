# After a crash, the bridge's own bad quality was late

- **Found by** the model-run review of the connector fixes. No release has the bug.
- **Symptom.** After SIGKILL and a restart within `max_hold`, the `null` of each sensor with QoS 0 was refused as `too_late`, and stored as a resend.
- **Cause.** It was dated directly after the saved watermark. The cluster usually has the next one, whose response the bridge had not saved.
- **Fix.** It is dated no earlier than `max_disorder` before the last saved arrival. A marker's arrival is saved before its watermark is sent.
- **Rejected.** Saving a watermark before it is decided: a restart would send it before the redelivered readings.
- **Test.** `test_bad_quality_after_a_kill_is_not_late` in `tests/end_to_end/connectors/test_mqtt_outages.py`.
- **Cost.** None known; not measured. A power cut can lose the last arrivals, and the `null` is then still a resend.
