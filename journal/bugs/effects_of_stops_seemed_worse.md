# The predicted effects of two stops seemed to get worse

- **Found by** measuring `bench/forecast_changes.py` again after 80a91406, with 20 replications.
- **Cause.** Sampling error; it is no regression. That commit changed the random streams of repairs. These are 200 replications of each program, and 100 of the ground truth:

| Change | Before 80a91406 | After it | Means of 20 replications after it | True |
|---|---|---|---|---|
| framing-4 stops for 30 min | -13.1 ± 0.8 | -12.8 ± 0.9 | -7 to -20 | -14.0 ± 1.0 |
| sealer-3 stops for 2 h | -85.1 ± 1.5 | -84.4 ± 1.7 | -77 to -90 | -89.0 ± 2.0 |
| left-side line 10% slower | -10.4 ± 0.8 | -12.6 ± 1.1 | -8 to -17 | -18.5 ± 1.7 |

- **No fix.** The documented run was the first 20. The slower line's effect is really too small, by a third, and stays a known issue.
