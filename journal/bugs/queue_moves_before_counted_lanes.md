# A queue moved from behind counted lanes to before them

- **Found by** the backtest: paint-shop-1, seed 9000, with readers and counters.
- **Symptom.** The content error was 15% on day 2 and 20% on day 14. Two cooling buffers held 2 and 5 bodies for a true 11 each, and the store before the lanes had the others.
- **Cause.** The twin's merge serves requests in turn, and that plant's serves the oldest body. So the fastest lane overflowed in the twin and skipped counts, while the others ran empty.
- **Fix.** A lane that counts a part without space for it moves its request to the front at the merge. That assumes no order of the real merge: it only delays an overflow until all lanes are full. The errors are now 4 and 6%.

| Mean content error of days 2 to 15 with readers and counters, four seeds | Before | After |
|---|---|---|
| paint-shop-1 | 6.6% | 3.0% |
| paint-shop-2 | 4.0% | 4.4% |
| paint-shop-3 | 3.7% | 3.3% |

- **Test.** `test_queue_stays_before_counted_lanes[9000]`.
- **Cost.** A message for each store up to the merge, for each count of a full lane. In paint-shop-2 with seed 10000, day 2 has 24% instead of 19%; day 14 has 3%.
