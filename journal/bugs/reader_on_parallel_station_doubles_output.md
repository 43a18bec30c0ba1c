# Gates on some of several branches invented or held back bodies

- **Found by** the model-run test of the plant; the other rows by `tests/end_to_end/tracking/test_tracking_properties.py`.
- **Symptom:** a reader on the first of two parallel stations shipped 91 bodies instead of 50.

| Cause | Fix |
|---|---|
| A closed reader grants no credit, so `first_free` used the other branch | It reports its free slot, and the part waits for the sighting, with a timeout |
| The previous counter wrote off the parts that sightings then pulled | No write-off before a partly gated split |
| The previous reader did the same | The sighted body returns from the other branch |
| A counter in a rarely used branch adopted the parts of the other one | It adopts only its first |
| Parts that were sampled for a gated branch queued without bound | After an idle gap, the gate diverts one |
| An ungated branch with unlimited supply pushed parts past the next reader | Those are withdrawn |
| A reader that waited for `clock_tolerance` refused the pull that it waited for | It lets a sighted part go |
| A rework verdict blocked its inspection after the repair reader had adopted the body | The next pass releases it |
| A reader directly behind a counter adopted a shipped body, which pushed the next one through | It takes the counter's part, also in a repair branch |

- **Tests:** `BranchTest` and that property.
- **Cost:** two messages and a timer for each body at such a reader; three record kinds. Speed was not measured.
- **Failed:** returning every body that is behind a bypassable reader lowered the right locations of the generated plant
  from 21% to 15%. Keeping earlier passages at an adoption only halved the last row's error.
- **Open:** parts that only the model sent to repair queue before a counter in the loop, up to the loop's capacity. They ship late.
  Behind a busy percentage split with a reader on one lane, the queue is off by up to 18 bodies (seeds 444, 505 and 745;
  the first is expected to fail). No fix was tried for that.
- **Result** for the last row's plant, seed 1099: 365 bodies too many, 33 with the rule for the main flow, and 4 with the repair branch.
