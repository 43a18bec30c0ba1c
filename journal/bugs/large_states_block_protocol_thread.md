# Reads of large states blocked the protocol thread

- **Found by:** an independent model-run test; the object's own read by the test below.
- **How it showed:** `GET /v1/events` beside a buffer of 30,000 parts, and `GET /v1/losses` after a catch-up with 100,000 planned orders, each took the lag to 2 to 7 s, with over 130 new epochs.
  `GET /v1/objects/NAME` of that buffer was one task of 430 ms.
- **Cause:** Steps were bounded by a count. A scan of packed history copied 1,024 states of several MB into a log, and packed them again. The observer of events queued whole states,
  and formatted, parsed and sorted all part IDs for each of 256. A replica rendered an object's JSON, and the root parsed it.
- **Fix:** The scan passes each state in place, and a step ends after 4 MiB of them. The observer compares IDs in slot order as the states arrive, and queues only the difference.
  A replica returns the object's bytes, which the root renders on a worker if they exceed 8 KiB.
- **Test:** `SegmentTest.AStepOfAPackedScanPassesABoundedSizeOfStates`, and `test_large_objects.py`, which sends every read and checks `longest_task_seconds`.
  In one run of its case, the losses took 0.3 s, at a lag of 1.1 s and without a new epoch.
- **Cost:** A large object's read counts against the memory and the share of queries.
- **Left:** A step still decodes a whole chunk of up to 8 MiB of states, or a whole checkpoint, so it can exceed the 5 ms of the design.
