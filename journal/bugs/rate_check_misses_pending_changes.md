# The check of sustainability missed two kinds of pending change

- **Found by** reading the code.
- **Showed** as 200 for the second of two changes that are unsustainable together, after a restart, and for a change just before an uncommitted edit.
- **Cause:** only the node that took a change remembered it, in memory. A change was checked only against the revision of its own time.
- **Fix:** each replica also reports the uncommitted changes in its tails. A change is checked against the newest revision too.
  An edit is announced like a change, and meanwhile a change that makes an object faster gets 503.
- **Test:** `test_uncommitted_change_is_checked_after_a_restart` and `test_only_one_of_an_edit_and_a_change_is_accepted`. The latter's
  concurrent case passed without the fix.
- **Cost:** that 503, for as long as the edit takes.
- **Fixed since:** [a what-if's edited plant](what_if_edit_ignores_live_changes.md) was checked without the live overrides.
