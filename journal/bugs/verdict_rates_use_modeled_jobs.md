# Verdict rates had the wrong inspections as their base

Scripts: `verdict_rates_use_modeled_jobs` and `marked_parts_counted_twice`.

- **Found by** the model-run test of the plant model.
- **Symptom.** A rework rate of 0.10 was estimated as 0.074, and an oven's scrap was forecast twice.
- **Cause.** The rates divided by the model's departures, and included the parts that the model marks itself.
- **Fix.** `VerdictCountRecord` counts the verdicts and the marked parts. Without a gate, a sensor with as many passes in
  a row as independent parts would give supplies both counts. The marked share is taken out of both.
- **Test.** `EstimatesTest`: `VerdictRatesUseTheReportedInspections` and
  `PartsThatTheModelMarksAreLeftOutOfTheVerdictRates`.
- **Cost.** 96 bytes for each inspection. After an upgrade, it collects its 200 inspections again.
- **Limit.** A sensor that reports only changes or failures still has the model's departures as its base.
- **Fixed since.** Such a sensor gives a rate only beside a gate; see [change_only_verdicts_use_modeled_jobs](change_only_verdicts_use_modeled_jobs.md).
