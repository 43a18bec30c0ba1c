# A sink's reader lost counted jobs, or entered each body twice

Scripts: `silent_sink_reader_loses_counted_jobs`, `sink_reader_doubles_entered_parts`.

**Found by.** An independent model-run test; the last two symptoms by the [tracking oracle](../tracking-oracle.md).

| Symptom | Cause | Fix |
|---|---|---|
| 460 jobs for a counter's 479 after 40 minutes of silence | The counter skipped counts to keep a queue before it, which a `count` sensor then withdrew | It skips at most as many counts as real bodies fit between it and the reader, and as its section has slots without a `count` |
| `entered` 937 and `withdrawn` 457, for 480 and 0, with sightings 15 s late | The sink withdrew each shipment that preceded its sighting, and added one at the sighting | It makes the smallest correction that the evidence allows, and learns by how many bodies its sightings lag |
| 2% too many jobs behind an inspection with scrap and no `verdict` | Scrapped bodies passed for lost reads | Behind such an inspection, only a gate's count proves a lost read |
| 5% too many `entered` there | The reader adopted a body that the model had scrapped, if the next part was not due | It pulls that part, however early |

**Tests.** `SilentReaderLosesNoCountedJob`, `LateSightingsOfTheSinkEnterNoBodyTwice` and `UnreportedScrapIsNoLostReadOfTheSink` of `TrackedLineTest`.

**Cost.** The first late sighting still withdraws and enters one body. Reads that the sink really loses behind unreported scrap count only if a gate follows the inspection.
