# A sink did not count sightings whose parts could not arrive

Partly fixed.

- **Found by** `properties_test.cc`, in 24,000 random plants with a faultless reader at the sink.
- **Cause.** A waiting sighting counted only if the model had shipped one more. In a congested loop, the sink's searches stay inconclusive, and the model ships nothing.
- **Fix.** Waiting sightings count once searches have failed for a second. Seed 18523 is now within the tolerance, and 15575 lacks 28 jobs instead of 98. No other plant's error of over 3 jobs is new or has changed.
- **Rejected.** Counting them at once also fixed 13202. But any lot that a rate limit delays would then add to both `entered` and `withdrawn`.
- **Still open.** In 15575, 27 parts wait in the sink for their IDs, and count only once they leave. In 7001, four bodies that were scrapped unreported pass for lost reads.
  The earlier gates' count plus the slots between would bound them, but would also drop true lost reads wherever that earlier gate is a reader that loses some.
- **Test.** `TrackingPropertyTest.SinkCountsSightingsWhosePartsCannotArrive`.
- **Cost.** If such a part arrives later, `entered` and `withdrawn` each gain one.
