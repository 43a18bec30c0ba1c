# `restate` counted outages as observed whose values had not been forwarded

- **Found by** an independent model-run test, with two scripts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two current values, dated at their last changes, gave another station 1 job for 32. | Any late readings of a source were its buffer, and their distance its tolerance. | A buffer needs two late readings of one sensor. | `OutageCoverageTest.CurrentValuesAreNoBuffer` |
| After a restart of the MQTT bridge, a station with QoS 0 had 4 jobs for 40. | The bridge raised its watermark to the commit point before it dated the gap, so that began at the outage's end. | The connection's entry in the queue has the gap's start. Wills in its backlog get it too. | `test_gap_after_a_lost_hold_is_archived_from_its_start` |

**Cost.** An outage in which no sensor had two readings stays unobserved for the sensors that had none.
