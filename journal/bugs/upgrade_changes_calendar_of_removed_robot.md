# An upgrade changed the calendar in a removed robot's history

- **Found by** the model-run test of upgrades under load.
- **Symptom.** A station's robot that was out of service had the `calendar` `none`. After the upgrade, the same
  committed state had the plant's default calendar.
- **Cause.** The reader of model version 3 restores a device's former default calendar, and did so for a removed one too.
- **Fix.** It leaves a removed device unchanged.
- **Test.** `ARemovedDeviceHasNoCalendar`.
- **Cost.** None.
