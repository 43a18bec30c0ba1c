# A restart of the bridge lost a Sparkplug death

- **Found by** the model-run test of the connectors.
- **Symptom.** A device sent DDEATH during an outage of the cluster, and the bridge was restarted before that ended.
  The sensor kept its last value with good quality, also after the edge node's next birth.
- **Cause.** The state file marks a sensor as dead before its bad quality is sent, and a restart gave bad quality only to the others.
  The broker does not deliver a DDEATH again, since it has QoS 0. A reconnect's own bad quality could be lost in the same way.
- **Fix.** A restart repeats bad quality whose time is after the saved watermark, which the cluster has acknowledged.
- **Test.** `MessageReaderTest.RestartRepeatsBadQualityAfterTheSavedWatermark`.
- **Cost.** A restart just after a death can store a second `null`.
- **Remaining.** The same restart still loses a death with `--no-hold`, or one whose timestamp is at or before the watermark,
  and a will with QoS 0 for sensors whose values have QoS 1.
- **Expected failure.** `connectors/restart_without_hold_loses_death.py` and `connectors/restart_loses_undecided_will.py`.
