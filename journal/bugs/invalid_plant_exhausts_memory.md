# An invalid plant file took gigabytes

**Found by.** The model-run stress test, with 3,900,000 empty objects in a what-if.

**Cause.** Every error was kept, and every entry was allocated before the first was checked.

**Fix.** Parsing ends at 1,000 errors, or at 1,000 entries that are too short to be valid, before they are allocated.
`validate` still lists all errors. An order table ends at its limit of orders. The script's node peaks at 109 MiB.

**Test.** `test_plant_with_many_errors_takes_bounded_memory`.

**Cost.** A refusal counts at most 1,000 errors.

**Remaining.** A file of many plausible entries still takes the memory of a plant of that size.
