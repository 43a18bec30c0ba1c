# An error text was stored as a number with a unit

- **Found by** an independent model-run test.
- **Symptom.** `0 Bruch` was a good 0 for an analog sensor without a `unit`.
- **Cause.** Any word after a number was a unit, except for a list of error names.
- **Fix.** It must be the sensor's `unit`, or a common one. The refusal names `unit`.
- **Tests.** `HistorianCsvTest.UncommonUnitMustBeDeclared` and `KnownUnitsTest`.
- **Cost.** A rare unit must be declared. An error code that is also a unit, such as `F`, still passes.
