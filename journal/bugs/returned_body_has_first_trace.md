# A body that returned kept the trace of its first stay

- **Found by** an independent model-run test that compared traces with the event feed.
- **Symptom.** `move_to` brought back the shipped `P0-1`. After its second exit, `last_seen` and `locations` were those of the first.
- **Cause.** A generated ID has no departure record. The search dates its entry from the serial numbers of its source, and follows it from there.
- **Fix.** The home object records each adoption of such an ID among its departures. The search starts at the last one, if there is any.
- **Rejected.** A record of the departure itself: the part would need another flag, since every body that a counter adopts is `is_adopted` too.
- **Test.** `test_trace_of_a_returned_body_has_its_last_stay`.
- **Cost.** A change of model version 6. The trace of a departed generated ID reads its home object once, and once more for each 256 departures that this has evicted.
- **Left.** The body counts as a further job. Nothing records whether a generated ID has shipped, was scrapped or was withdrawn, and only the first is a job to revoke.
  A record for every body would add a message to each departure of a plant without readers. It was [fixed since](returned_generated_id_is_second_job.md) in another way.
