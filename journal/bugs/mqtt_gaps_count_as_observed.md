# Gaps that the MQTT bridge knew counted as observed

- **Found by:** an independent model-run test.
- **Symptom:** A restart during an outage of the cluster lost the buffered QoS 0 readings, with an `observed_share` of
  0.98 and 1 of 20 jobs. After a Sparkplug sequence gap, a lost broker session or a retained will with QoS 0, the share
  stayed 1.
- **Cause:** The state file had each sensor's newest reading, stored or not, and the restart's bad quality followed it.
  A gap only cleared the aliases. A reconnect ignored whether the session was new, and read no retained message.
- **Fix:** The state file has the undecided QoS 0 readings, in the record that has their sensors' state, and a restart
  sends them. Saving only the oldest undecided time was rejected: a stored but unanswered later value would end that
  mark. A gap ends the edge node's sensors as a death does, a new session ends all sensors, and will topics deliver
  their retained messages. A null template instance has null members.
- **Test:** `RestartSendsUndecidedReadingsWithoutRedelivery`, `EachGapIsBadQualityUntilTheNextValue`,
  `LostSessionIsBadQualityAlsoForQos1`, `NullTemplateInstanceHasNullMembers` and
  `test_restart_reads_a_retained_will_with_qos_0`.
- **Cost:** Each QoS 0 reading is appended to the state file, without a sync. A stale retained `offline` looks like a
  new one, and marks a live device until its next values. A gap shows only with the next message, so its mark starts at
  the watermark.
