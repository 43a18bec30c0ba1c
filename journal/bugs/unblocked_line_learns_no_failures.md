# A line that was never blocked learned no failures

Found by the model-run test of the fixes to the plant model. With counters alone and more failures than
modeled, the forecast had 1,380 jobs instead of 1,200.

`can_attribute_stops` never held for such a line. Its stops beyond those of its uncounted neighbors now count as
its own. The test is `EstimatesTest.StopsBeyondThoseOfUncountedNeighborsAreLearned`, which was not run without the fix.
The cost was not measured.
