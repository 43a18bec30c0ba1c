# Short epochs on starved nodes did not catch up

- **Found by** a model-run repetition of `test_guarantees_hold_during_plant_edits_and_backups`, on a host with six runnable threads for each core.
- **How it showed.** With a change of the settings every 2 s, epochs of 1 to 2 s committed almost nothing, and the lag reached 40 s.
  Five nodes with the reference plant repeat that on one core, beside eight busy loops: the lag was 33 s after 40 s.
- **Causes.**
  1. After an interruption, `LatenessPacer` lets commit advance only at real time for `lateness`. It started from the commit point, so it also paced the backlog from before the interruption.
     An epoch that was active for a second could therefore gain nothing.
  2. Changes were 2 s apart while commit trailed, however long their epochs took.
  3. [The nodes were relieved in turn](starved_nodes_are_relieved_in_turn.md).
- **Fix.** Pacing starts from the time that could be closed at the last wave that advanced GVT. Changes are also eight recoveries apart.
  With the first two causes fixed, that case still reached 35 s. With all three, the lag was at most 6.2 s and 1.8 s at the end, after 27 changes in 60 s. Each is one run.
- **Wrong guess.** The size of the first wave's step does not matter, since every advance of GVT is committed.
- **Tests.** `ChangePacingTest.CommitCatchesUpBetweenChangesWithSlowRecoveries` (47 s without the fix, 4 s with it) and `LatenessPacerTest.BacklogFromBeforeAnInterruptionIsNotPaced`.
- **Cost.** While commit trails and recoveries take over 250 ms, consecutive changes get 503 more often.
