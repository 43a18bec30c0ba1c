# An off-shift sink or oven admitted parts

- **Found by:** the model-run test of the plant model.
- **How it showed:** A closed sink collected 900 parts, and the line never blocked.
- **Cause:** `is_entry_suspended` ignored the calendar.
- **Fix:** Off shift, every object but a station refuses parts, as in a stop. A station still takes its next
  part.
- **Test:** `InterruptionTest.OffShiftSinkOrOvenAdmitsNoPart`. It failed before the fix.
- **Cost:** Credits are revoked at the end of each shift of such an object. Speed not measured.
