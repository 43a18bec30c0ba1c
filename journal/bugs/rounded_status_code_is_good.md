# A rounded OPC UA status was good quality

- **Found by** the model-run test of the connectors.
- **Symptom.** Values with the `StatusCode` `1.07E+09` (uncertain) or `2.14748E+09` (bad), as a spreadsheet saves them, were stored as good.
- **Cause.** The first is just below 0x40000000, so its severity was good. The second has low bits that no status has, so the cell was ignored.
- **Fix.** A code of ten digits that is written with an exponent is bad. No good status is that large.
- **Tests.** `RoundedStatusCodeKeepsItsSeverity`, `MeansWhatTheConventionMeans`.
- **Cost.** None measured.
