# An outdated resend hid a lost hold

- **Found by** the model-run test of the core.
- **Symptom.** After a resent `null` that a count had ended, a lost hold was not logged, and the station was `down`.
- **Cause.** `create_outage_readings` and `search_histories` took that resend for the sensor's state.
- **Fix.** The first uses `update_last_readings`, as checkpoints do, and the second skips such a resend.
- **Test.** `HoldFaultTest.ALostHoldIsLoggedAfterAnOutdatedResendOfBadQuality`.
- **Cost.** A copy of an LP's last readings in each wave that names one of its sources as lost; not measured.
