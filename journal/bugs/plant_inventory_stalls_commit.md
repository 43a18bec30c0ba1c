# An inventory of the whole plant stalled commit for seconds

- **Found by** an independent model-run test of 436a7b59, with 123,209 bodies on five nodes that share four cores.
- **How it showed.** The lag rose from 1.1 s to 2.4 to 4.2 s on a quiet machine, and to 8 s with nine epochs on a loaded one.
- **Cause.** A profile over time showed idle nodes for a second between the request and its instant, and 9.6 s of CPU time after it.
  1. The census needs 150 MB in an engine whose budget is 64 MB. The reserve applied only to closed time, so most of the census ran when commit already waited for it.
  2. Its history takes twelve batches on each node, which started 200 ms ahead like any other. The objects that a batch leaves out also held GVT at the end of the batch before.
  3. The index of changed objects had an entry for each event. Emptying it took up to 180 ms in one task, which ended the epoch and repeated the census.
  4. Each comparison in the queue's heap read two events, since all had the same time.
- **Fix.** A step that starts with free memory may use the reserve. An instant that has changed more objects than one batch holds is written 800 ms ahead, after a batch that ends just before it.
  The index has one entry for each object and instant, and a heap entry has its event's depth and sender.
- **Tests.** `LargeInstantTest` in the scripted tests and in those of the kernel. The reserve and the heap have only the measurements below.
- **Cost.** The engine can take 3/8 of `memory_budget` for one step of speculation, and a reading before such an instant makes its object's history of it be written again.

The highest lag in s, on a quiet machine, with old and new alternating:

| Build | Without readings | With 30,000 readings/s |
|---|---|---|
| Before | 2.4 to 4.2 (18 runs, four with new epochs) | 3.3; 3.6; 3.1 |
| Without the earlier write | 2.0; 2.0; 1.9 | |
| 500 ms ahead, with batches of 512 objects | 1.8; 1.6; 1.8 | |
| 800 ms ahead, with batches of 512; of 256 | 1.9, 1.5, 1.5; 2.0, 1.4, 1.9 | |
| **800 ms ahead, with batches of 1,024** | 1.5; 1.6; 1.7 | 1.4; 2.4; 1.9 |

With the later changes to the census, nine runs without readings reached 1.4 to 1.9 s, against 2.7 to 4.8 s before. One of each had new epochs.
At 300,000 readings/s without an inventory, the p99 was 1.12 to 1.14 s before and 1.13 s after.

**What remains.** The work is still about 7 s of CPU time. With readings, one run in three exceeded 2 s. On four cores that other programs also used, at a load average of 74, four runs reached 2.3 to 5.9 s, three of them with new epochs.
The reserve and the heap alone did not help there, because of the third cause.
At a load average of 160, 197,210 bodies took the lag to 88 s, since each of 60 epochs began the census again. The lag then returned by itself, and `verify` agreed.
