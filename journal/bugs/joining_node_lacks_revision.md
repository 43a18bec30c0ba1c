# A joining node that lacked the newest revision blocked a recovery

- **Found by** the simulator, in one of 300 seeds of drains with edits (23000097 of that build).
- **Symptom.** "no epoch can start: node 2 is loading the plant's revision" for a second, which took the lag past 2 s without a fault.
- **Cause.** An evicted node joined on a probe from before the last edit, and no switch waits for an evicted node.
- **Fix.** It joins only on a probe for the newest revision.
- **Test.** `RevisionTest.AProbeFromBeforeAnEditAdmitsNoNode`. The seed passes with only this change.
- **Cost.** One more probe after an edit.
