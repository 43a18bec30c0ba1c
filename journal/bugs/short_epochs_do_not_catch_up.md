# Short epochs on starved nodes do not catch up

- **Open.** Found by a model-run repetition of `test_guarantees_hold_during_plant_edits_and_backups`, in one of two runs, on a host with six runnable threads for each core.
- **How it shows.** With a change of the settings every 2 s, epochs of 1 to 2 s committed almost nothing. The lag reached 40 s, and the five nodes were not healthy within 180 s.
- **Cause.** Not confirmed. Each epoch may discard most of the simulation of the backlog.
- **Lead.** `CommitDriver::advance_round` closes up to 5 s in its first wave. A first step that starts small and grows has not been tried.
- **Test.** None. That test passes on a machine with normal load.
