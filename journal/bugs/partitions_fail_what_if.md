# Partitions alone could fail an accepted what-if

**Found by.** A model's review of the limit of 32 adoptions against the promise that a valid what-if finishes.

**Cause.** Every adoption counted as a lost scheduler, also when the role only moved between running processes.

**Fix.** A process counts once for each scenario. The limit now takes 32 restarts of schedulers without progress.

**Test.** `ScenarioFaultTest.SchedulersThatAreOnlyCutOffFailNoScenario`.

**Cost.** A set of the unfinished IDs in each scheduler's process.

**Kept on purpose.** The limits themselves, and `too_large`. Without them, a what-if that aborts its node or outgrows
its memory would take down one node after another, and again after each restart. The cluster cannot tell such a
what-if from one that meets 32 unrelated restarts. Its request stays stored, and can be posted again.
