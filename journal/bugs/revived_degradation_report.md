# A longer failure timeout relieved a healthy node

**Symptom.** On a busy host, a test raised `failure_timeout` to 2 minutes. A node that had been slow 16 s earlier was relieved at once, and twice more, for 3.5 minutes in all.

**Cause.** A node reports only while it is degraded, and its last report counted for one failure timeout. That was the current timeout, so an expired report became valid again.

**Fix.** A report gets its expiry time when it arrives. `SettingsTest.ALongerFailureTimeoutRevivesNoReportOfDegradation` covers it.
