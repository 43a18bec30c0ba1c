# An abandoned `DELETE` ends a later hold

- **Found by** the model-run test of the core.
- **Symptom.** On a slow link, a client abandons a `DELETE` and gets 200 for a watermark from another node. After 3 s of silence it gets `too_late`. 37eeff9 passes the script, probably through timing.
- **Cause.** `FenceTable::admit_command` orders a close only against other closes, not against watermarks.
- **Open.** No fix was attempted. An untested design: Keep a hold whose watermark arrived after the fence of the close.
- **Test.** `tests/known_issues/identity/abandoned_delete_ends_later_hold.py`, an expected failure.
