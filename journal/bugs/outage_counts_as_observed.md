# Outages counted as observed

- **Found by** an independent model-run test.
- **Symptom.** `observed_share` was 1 for an outage, or 0 for time that a source had covered.

| Trigger | Cause | Fix |
|---|---|---|
| The sensor's last value was a resend | Resends bound no source | Readings and resends are stored by one function, which binds them. |
| The source was deleted | Only expiry logged an outage | A close does too. A new coordinator repeats it from the register's list of closes. |
| A gate returned, but not the source of the `fault` sensor | The gate ended every outage of its object | [Such a mark has another sequence](../outage-sources.md). |
| The sensor had not reported since an upgrade | The earlier release had stored only the sources of gates | Any expired hold marks it, unless its object has a gate. [A later reading is exempt](new_primary_marks_unrelated_sensor.md). |
| Another source kept the commit point behind | The mark followed the closed time | It also follows the source's watermark, which the waves now carry. |
| The source repeated an unchanged value with its old timestamp | It was only a duplicate | With `resend_late` and a watermark after the mark, it is resent. |
| The MQTT bridge lost its hold but not its session | No edge node repeated its metrics | The bridge requests rebirths. |
| A node was bad when Telegraf started | Its line had Go's zero time, and was refused | It gets the request's time. |

A trend also omitted outages: it compared resent bad quality with the time at which a resent value was stored, and it looked a renamed sensor up under its new name at the interval's start.

- **Tests.** `tests/end_to_end/ingest/test_outages.py`, `HoldTest.ACloseIsLoggedAsAnOutageAlsoIfTheCoordinatorThenFails`, `HoldTest.AnOutageNamesItsSourceAndFollowsItsWatermark`,
  `test_expiry_marks_sensors_that_have_not_reported_since_the_switch`, `test_requests_a_rebirth_after_a_lost_hold` and `test_bad_quality_with_the_zero_time_of_go_is_current`.
- **Cost.** Exports have a `null` for each KPI sensor after a connector's clean stop, and its gates are released until their next readings. A close voids the outstanding grants, as an expiry does.
