# Tests that depended on timing

- **Found by** a model-run review that read the tests. None of these was seen to fail.
- **Fixed.** No assertion changed.

| Test | Dependence | Now |
|---|---|---|
| `test_restored_cluster_has_the_history` | `verify` followed the feed at once | It waits for the feed's commit |
| The compound faults of `test_faults.py` | A node with latent damage restarts 10 s after its start, which could be a third fault | Every fault that damages a disk waits for that, as `damage` did |
| `test_three_voters_are_destroyed` | Logs learn a commit point with the next one, which could be over 1 s later | The cluster commits once more before it is killed |
| `test_gate_without_a_reading_in_a_forwarded_outage_stays_closed` | A single attempt of a request that may get 503 | It repeats the request |
| The failover of a sensitivity study | Progress and result came from two responses | They come from one |

- **Left as they are.** `test_sustains_5000_values_per_second` measures a rate, and runs on idle cores. The lag in
  `test_a_heartbeat_counts_from_the_arrival_of_its_headers` only grows if the machine is slow. `test_idle_nodes_copy_a_baseline_in_demand` already waits for its condition.
  The burst 15 s ahead in `test_ingest_admission.py`, and the 0.5 s for a will in `test_mqtt_deaths.py`, have no observable condition to wait for.
- **Not reproduced.** `clock-step` with `-1h` passed on a machine that had run for 24 minutes. The node starts without an offset, and only a negative one at the start delays its timers.
