# A change discarded too many estimates, or too few

Scripts: `change_discards_other_estimate`, `corrected_variant_time_corrected_twice` and
`oee_ignores_restored_cycle_time`.

- **Found by** the model-run tests of the plant model and of what-ifs.
- **Symptom.** Doubling `mttr` raised a forecast by 12%. A corrected variant time was corrected again. A what-if that
  restored the modeled cycle time kept an `oee` of 0.8.
- **Cause.** One comparison covered `mtbf` and `mttr`, another both verdict rates, and none the variant times or
  changeovers. The ratio of the ideal to the estimated cycle time outlived a change.
- **Fix.** Each parameter has its own sums, and a change or an edit calls `revise_observations`, which discards those of
  the values that differ. A what-if applies a change of `cycle_time` to the ideal time too.
- **Test.** `EstimatesTest.ChangeDiscardsOnlyTheEstimateOfItsParameter`,
  `EstimatesTest.ChangeOfAWhatIfAppliesToTheModeledIdealTime` and `RevisionTest.AnEditOfJobTimesDiscardsTheirEstimate`.
- **Cost.** None beyond the records of the other fixes of the estimates.
