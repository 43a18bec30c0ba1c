# An area of a what-if's edited plant could not be selected

**Found by.** The model-run test of the fixes for what-ifs and requests. `?area=` got 400 for an area that the result
listed. The model-run test of what-ifs had shown the same as `edited_plant_area_series`.

**Cause.** The name was resolved in the live plant.

**Fix.** It is resolved in the simulated plant, also for the forecast.

**Test.** `test_area_that_only_the_edited_plant_has_can_be_selected`.

**Cost.** An unknown area is refused only after the record has been read.
