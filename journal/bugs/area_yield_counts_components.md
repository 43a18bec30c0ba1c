# An area's yield counted components as bodies

Script: `area_yield_counts_components`.

**Found by.** The model-run test of what-ifs and the plant model. The only area had a `first_pass_yield` of 0.82, and
its plant 0.98.

**Cause.** The area added the counts of every inspection, although its jobs, scrap and work in progress omit components.

**Fix.** An area with bodies omits the inspections of components. History of earlier model versions keeps its answers.

**Test.** `AreaCountsComponentsOnlyIfItHasNoBodies`.

**Cost.** An area with bodies that inspects only components has no yield. The KPIs of that inspection still have it.
