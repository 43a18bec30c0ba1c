# A corrupt sensor exhausted memory, stalled commit, or failed its object

Scripts: `corrupt_reader_exhausts_memory`, `body_id_batch_stalls_commit`, `corrupt_counter_stops_commit`,
`corrupt_counter_fails_station`, `corrupt_count_fails_object`. Found by the model-run tests of stress and of the plant.

- **Symptoms.** 200 new IDs a second took three nodes past 1.5 GiB. 150,000 IDs in one request stopped commit. A corrupt counter or count invented up to a million parts, or failed its object.
- **Causes.** Sightings had no limit. A counter's allowance of 100 applied to each sample, even with no time between them, and a cycle time of 0 allowed any increase. Work within one LP was not paced. Also, each wave exported the unfinished instant again, rewinding all of its executions.
- **Fix.** One token bucket for all gates (`plant/tracking/report_rate.h`), 256 sightings, 256 live watches, the line's interval for fast objects, and pacing of large backlogs and level corrections. Readings are ignored once their object has used half of the kernel's sends for the instant. `LiveTimeline` writes no batch while it executes the first unwritten instant.
- **Tests.** `plant/tracking/input_bounds_test.cc`, `tests/end_to_end/ingest/test_reading_bursts.py`.
- **Cost.** A gate ignores parts beyond ten times the model plus 250 a second, with bursts of 1,000 (256 IDs). A sample of 100,000 jobs settles within 20 s, not at once. Two record kinds and the discrepancy `excess_readings` belong to model version 4. Speed was not measured.
- **Failed attempt.** The model's bounds alone left 24 s of lag for the 150,000 IDs. A profile put 65% of the time in the repeated export.
- **Not changed.** A jump below ten times the modeled jobs, such as 39,000 after a silent weekend, still counts as production. It is now paced.
- **Fixed since.** The jump after a weekend is ignored; see [counter_jump_after_weekend_adds_jobs](counter_jump_after_weekend_adds_jobs.md).
