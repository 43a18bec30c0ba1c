# The checker ignored that an edit replaces a live capacity

- **Found by** `test_guarantees_hold_during_plant_edits_and_backups`, which failed once with `P5 capacities`.
- **Symptom.** Three parts seemed to have entered a buffer above its lowered capacity, 1 ns after an edit's switch.
- **Cause.** The check was wrong, and the committed state right. A live change set a capacity, an edit of that capacity replaced it, as [documented](../../docs/plant.md),
  parts entered, and a second live change set the same value again. The check merged the two equal changes, and so dated the limit from the first.
  With that test's seed, one buffer of capacity 16 gets both the live changes and the edits.
- **Evidence.** The failed run's record was lost, and three repetitions passed. With 300 edited objects in place of 12, and more frequent changes, runs of 50 s had 9 such reports,
  and 27 with the release 436a7b59. The corrected check has none in the same records, which have 271 and 251 answers above a capacity.
- **Fix.** The record has each revision's capacities, and the check considers only the live changes after the last edit of that capacity. It now also rejects a live capacity that survives such an edit.
- **Test.** `test_edit_of_a_capacity_replaces_its_live_change`.
- **Cost.** None.
