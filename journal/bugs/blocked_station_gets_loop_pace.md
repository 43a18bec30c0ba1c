# A blocked station got a neighbor's pace as its cycle time

**Found by.** An independent model-run test. Forecasts used 53.9 s for a station of 46 s before an inspection of 54 s.

**Cause.** The observed interval was compared only with that of the slowest counted neighbor, here lanes far downstream.
The first guess, that this interval includes the rework, was wrong.

**Fix.** It is compared with that of each counted neighbor that is over 10% slower than the line.

**Test.** `ConfoundersTest.PaceOfACountedNeighborThatIsNotTheSlowestIsNoCycleTime`.

**Cost.** A line that really has slowed to within 3% of such a neighbor gets no estimate.
