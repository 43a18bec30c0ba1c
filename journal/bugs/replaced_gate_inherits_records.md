# A replaced sensor inherited the records of its predecessor

Scripts: `replaced_reader_inherits_outage`, `replaced_counter_voids_outage_jobs`.

**Found by.** An independent model-run test. An edit, or `remove` changes, replaced a reader or its reference counter during the reader's outage.
The committed `job_count` was 739 or 373 for 500.

**Cause.** A new gate counts from 0. The `OutageRecord`, and the reader's offset to its counter, still referred to the former counts.

**Fix.** `erase_gate_history` erases all such records when a gate ends, and when one begins, because states of model version 5 may have kept them.
A new counter revokes its readers' offsets. So does an edit that gives a reader another reference counter.

**Test.** `TrackedLineTest.ReplacedGateInheritsNothing`.

**Cost.** No reading tells what passed between the two sensors, so the model's jobs stand for that time.
