# A cycle time that was set out of service gave a wrong `oee`

**Found by.** The model-run test of what-ifs and the plant model: 0.265 instead of 0.294, in a what-if with estimates.

**Cause.** `apply_parameter_reading` kept the old ratio of ideal to estimated cycle time while the station was out of
service, because `change_estimated_cycle_time` would have read the parameters of its bypass.

**Fix.** That function reads the station's `OverrideRecord`, and applies in either case.

**Test.** `EstimatesTest.CycleTimeThatIsSetOutOfServiceIsTheIdealOneAfterwards`.

**Cost.** None. The live twin has no `EstimatedRecord`.
