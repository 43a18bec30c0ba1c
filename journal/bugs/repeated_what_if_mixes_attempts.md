# A repeated what-if took runs of its first attempt

**Found by.** The model-run test of [the fix for repeated requests](repeated_what_if_runs_twice.md), on five processes.

**Symptom.** A source held the commit point, and the scheduler failed during a submission with a `request_id`. The repetition
was accepted, but 8 of its 10 runs differed from those that posting its `request` again gave.

**Cause.** The ID consisted of the commit point and the hash of the `request_id`, so both attempts had the same one. They had
different fork times, because another request had recorded baselines between them. The second replaced the tentative record
of the first, and recovered its runs from the nodes, which cache them by ID.

**Fix.** The ID of such a request also has a number for the attempt, so one ID always denotes one request. A repetition
finds earlier attempts by the end of the ID, as before.

**Test.** `ScenarioRequestTest.AttemptsAtOneCommitPointResolveToOneRequest`.

**Cost.** Those IDs have 36 characters instead of 28.
