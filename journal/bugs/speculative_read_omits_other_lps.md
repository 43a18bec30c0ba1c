# A speculative read lacked the parts of other LPs

- **Found by** an independent model-run test.
- **Symptom.** Six seconds into a hold, a sink's speculative `departed_count` fell from 60 to 10, with the current `time`. The truth was 100.
- **Cause.** Once the live timeline has no memory, [the object's LP is simulated alone](../live-timeline.md#reads-during-a-hold). By the code, a node that still has memory has the same
  gap if another primary has none, or has stopped.
- **Fix.** Such an answer has `may_omit_other_lps`: if its LP was simulated alone, or if the plant has another primary and the time is over 2 s past the last one that all have executed.
- **Rejected.** The exact state with its older `time`: it lacks the acknowledged readings that these reads are for. Simulating the whole plant for a read needs the memory that is missing.
- **Test.** `test_read_during_a_hold_has_the_parts_of_other_lps_or_is_marked`, on one node.
- **Cost.** A field on the wire. On several nodes, reads that are exact get the mark too, from 2 s into a hold.
