# A trend drew a line through a gateway's outage

**Found by** an independent model-run test in Chromium: after a pause of 3 minutes, the line was unbroken and nothing said that the last value was old.

**Cause.** The dashboard left out the steps without readings, for the sake of sensors that report only changes. And a lost hold [marks only KPI sensors](../outage-sources.md), so `unobserved` is empty.

**Fix, in part.** A step without readings is a gap, and a value between two gaps is a dot. After a whole such step, the trend says since when the sensor has been silent. That is true whatever the cause.

**Not fixed.** `unobserved` still lacks the lost hold. Marks for analog sensors were considered and not built: each would need a stored binding to its source, each clean stop of a connector
would add a `null` for each to the exports, and a sensor with a deadband would stay bad until it changes. The bindings exist only for the present, so a query cannot derive past outages from them.

**Test.** `test_trend_marks_a_silent_sensor` fails on the former code; it checks the text, not the drawing. `test_trend_shows_the_outage_of_its_gateway` remains an expected failure.

**Cost.** A sensor that changes less than once a minute is drawn as dots.
