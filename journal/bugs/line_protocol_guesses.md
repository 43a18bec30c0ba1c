# Line protocol acknowledged values that it had guessed wrong

- **Found by** an independent model-run test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The abandoned first attempt of `fault=1` left a paused node after `fault=0`, and the station stayed down | The last arrival won unless a heartbeat was known to be newer | A request whose connection is closed restores no state. Each attempt to reach the primaries checks that. | `SequenceTest.AnAbandonedRequestRestoresNoState` |
| With `precision=s` and a cycle of 0.5 s, 20 pulses got 204 and 10 were stored | A second pulse and a retry have the same bytes | If the precision exceeds the cycle time, such a duplicate is a `conflict` that names `precision`. | `test_equal_pulse_is_refused_if_the_precision_exceeds_the_cycle` |
| `"7500 A"` was stored as 7,500 kA | A unit was compared only with those of earlier values | Every format refuses a unit other than the sensor's. | `test_refuses_a_unit_other_than_that_of_the_sensor` |

- **Cost.** One `poll` call for each batch of line protocol. With such a coarse precision, a true retry of a pulse gets 422 although it is stored.
