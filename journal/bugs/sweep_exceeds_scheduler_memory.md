# Results and edited plants were outside the memory budget

Scripts: `sweep_exceeds_scheduler_memory`, `what_if_plant_exhausts_memory`.

**Found by.** The model-run test of what-ifs and the stress test. Nodes reached 673 MiB and over 1,536 MiB.

**Cause.** The samples for percentiles were in growing vectors, which the provisional aggregator and the saved progress
copied. Nothing bounded the areas of a result. Each station with a changeover had a full matrix.

**Fix.** Aggregators share immutable blocks of samples. A request whose result exceeds 3/8 of `memory_budget` gets 429,
and replicated scenarios start only while their results fit together. A changeover keeps only its listed times.

**Tests.** `test_result_beyond_the_memory_budget_is_refused` and
`test_changeovers_of_an_edited_plant_take_little_memory`.

**Cost.** A scenario with over 16 MiB of samples saves no progress, so a new scheduler has only the nodes' caches. A
changeover is a binary search. Speed: not measured.
