# Counters and levels understated the work in progress

- **Found by** `bench/tracking_convergence.py`.
- **Symptom:** small plants that started without initial parts were more than 5% short.
- **Cause:** a level corrected only a difference that never touched 0, so most stores stayed about 0.7 parts short,
  and the lines before them half empty.
- **Fix:** a level whose first value differed from the model corrects a mean difference of over half a part in 40 arrivals,
  in both directions, except before readers and in a final loop. The three empty starts now meet the target, instead of 5.3 to 9.4%.
- **Cost:** 24 bytes for such a level. On the car plant with all situations, the error rose from 2.8% to 3.3%; with guessed
  initial parts it fell from 1.5% to 0.8%.
- **Open:** three cases have 5.1 to 5.3%, with overtime, an outage or all situations (`test_sparse_sensors_meet_the_targets`).
- **Failed:** a window that outlived an ordinary correction repeated it, and then adopted and withdrew a part in turns.
- **First attempt.** A level that also adopts a part after a mean deficit of half a part over 40 arrivals lowered the error on
  `counted-line` from 5.4% to 2.5%, and on `plain-line` from 5.3% to 2.7% (five seeds). One of the six missed cases remained.
  But the car plant with all situations then missed the target, with 5.2% on seed 7, and forecast errors rose by up to 0.4 points.
- **Also failed:** correcting the mean in both directions and before readers raised their error from 0.9% to 3.1%.
  A window of 20 arrivals overshot with repainting (1.4% to 2.3%).
- **Not tried on the car plant:** a window of 60 arrivals (2.9% on `counted-line`), or a threshold of 0.7 parts (3.7%).
- **Test:** `test_levels_give_the_work_in_progress_after_a_start_without_initial_parts`.
