# sparkplug-birth-overrides-change, mqtt-will-after-reconnect, mqtt-will-suppresses-resend, sparkplug-future-time-blocks-births

Also mqtt-memory-per-topic and sparkplug-rebirth-not-repeated.

- **Found by** the model-run test of the connectors.
- **Symptom:** a cleared fault stayed set, or a dead counter kept its gate closed.
- **Cause:** a birth or death has no time of its own. It was put after the last *arrival*, which a reconnect erased and a refused
  future time raised, and nothing corrected it when a newer value had an earlier time. Wills needed a table of all topics. A birth
  was requested only when a message arrived.
- **Fix:** `SensorTracker` inserts both after the sensor's *newest* reading, ignoring times that the cluster refuses. A newer state
  with an earlier time is repeated after the inserted reading, once for each batch. A count is moved instead, since 6, 5, 6 would be a
  reset. Each sensor keeps only its last topic. Requests repeat until the birth or a death.
- **Tests:** `SparkplugDecoderTest` (`BirthDoesNotOverrideANewerChange`, `DeathFollowsTheNewestTimeThatIsNotRefused`,
  `RepeatsTheRequestUntilTheBirthArrives`), `MqttJsonTest.ValueThatADeviceBufferedBeforeItsWillIsRepeated`,
  `MessageReaderTest.WillAfterARestartFollowsTheNewestValue`. The memory bound has no test of the project's own.
- **Cost:** one more reading for each correction. The birth's old value stays in history.
- **Rejected without building:** exempting a will's `null` in the resend planner, which misses values that are not late.
