# A forecast and an extension missed a recent change

Also extension_ignores_live_calendar.

- **Found by** the model-run test of known leftovers. The forecast had 7,199 jobs instead of 60 after an acknowledged edit, and an extension was 0.8 h instead of 2.8 h.
- **Causes.** A forecast has the revision of its commit point. A request without a window did not query live calendars.
- **Fixes.** `GET /v1/forecast` gets 503 while an edit within its horizon is missing from it, as speculative reads do. A request that may get the default extension queries the calendars.
- **Rejected.** Applying the edit at the fork would give speculative reads the new plant before its time.
- **Tests.** tests/end_to_end/what_if/test_what_if_after_edits.py.
- **Cost.** The forecast is unavailable from an edit until a run has started from its commit. A what-if with a baseline in a plant with calendars needs one more query. Not measured.
