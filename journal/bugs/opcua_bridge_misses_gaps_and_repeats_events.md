# The OPC UA bridge missed a gap and a lost hold, and repeated verdicts

- **Found by** an independent model-run test, with three scripts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restart without its state files, 4 completions were missing in observed time. | Only a saved subscription made it look for a gap. | Each new subscription does, from the watermark of the source's hold. | `test_restart_without_state_files_marks_the_gap` |
| With quiet tags, sensors kept bad quality after a lost hold, and a stopped station had modeled jobs. | Only a wait for readings made it check the hold. | Its complete time also waits for an undecided heartbeat, so the check precedes the next current watermark. | `test_watermark_waits_for_an_undecided_heartbeat` |
| Three recoveries of a tag's status scrapped three good parts. | Each has a new source timestamp, and so passed for an event. | A value that returns unchanged from a bad status is treated like an initial one. | `test_event_is_not_repeated_by_the_recovery_of_its_status` |

**Cost.** A real event with the former value, as the first after a bad status, is ignored. Its sensor keeps bad quality until the next one, so that time is unobserved.

A stop of the bridge marks only KPI sensors. That is no regression: release 436a7b59 marked none. The other values stay on the server, and are archived as late at the next start.
