# Spare parts turned a store of components into bodies

- **Found by:** the model-run test of the plant model.
- **How it showed:** `work_in_progress` was 502 instead of 1.
- **Cause:** Nothing upstream of a sink was a feeder.
- **Fix:** KPIs use `holds_components`: the main outputs lead to a component input, and no final assembly gets
  bodies from there. Shipped spare parts still count as jobs. Earlier history keeps its rule.
- **Test:** `AreaKpiTest.StoreThatShipsSparePartsHoldsNoBodies`. It failed before the fix.
- **Cost:** More traversals when a plant is loaded. Speed not measured.
- **Rejected or left:** Redefining `is_feeder` would have changed orders and the directory of IDs.
