# OEE above 1 after a bypassed station is restored

- **Found by** the model-run test of the fixes of queries and what-ifs.
- **Symptom:** after `remove` and its reversal on a station that parts cannot avoid, `oee` was 2.1 to 4.8. No release has this bug.
- **Cause:** `set_removed_condition` computed the ideal time after the restoration with the step's stale definition, whose bypass
  cycle time is 0. All jobs since the last checkpoint were then added again. The earlier test had only an avoidable station.
- **Fix:** it resolves the definition again after it sets the condition.
- **Test:** `OeeTest.RestorationOfABypassedStationAddsNoIdealTime`.
- **Cost:** one copy of a definition for each removal. Speed not measured.
