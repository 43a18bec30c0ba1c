# Running a what-if until its effect has settled

**Problem.** The [extension](what-if-questions.md#the-extension) was one estimated lead time, cut to the horizon and to 3,200 h for all runs.
A late stop of 30 minutes so cost 30 jobs with 10 replications, and 0 with 110, where it ranked first.

**Wrong guess.** We took one lead time for enough. It is when the effect *starts* to arrive. These are the mean paired differences of
20 replications after a 30-minute stop of `framing-4` in `examples/car-plant.json`:

| Hours since the stop | 3.5 | 7.5 | 15.5 | 25.5 | 35.5 | 63.5 |
|---|---|---|---|---|---|---|
| Jobs shipped | 0 | -11.7 | -17.9 | -19.8 | -23.0 | -22.9 |
| Bodies inside | -16.4 | -12.2 | -6.4 | -3.2 | 0.0 | -0.3 |

A test even asserted that the three windows of `maintenance-windows` cost the same. They do after 2 h (41.5, 42.7 and 43.4 jobs),
but after 150 h they cost 26.3, 22.0 and 16.4.

## The rule

Only the last option was built.

| Option | Result |
|---|---|
| A fixed multiple of the lead time | The car plant needs about 5, and the booth of `body-and-paint` over 13 |
| The change lies within its confidence interval | Fewer replications stop sooner, and one has no interval |
| Nothing is left inside | Never true of a larger store or a lasting backlog. It remains as a sufficient condition, for each area. |
| The plant has shipped its contents once | Never true while a store grows |
| The difference moves by at most 0.5% of the jobs of the last three quarters of the time since the change | Independent of the replications. The tolerance grows with the period, so noise ends no run at the limit. |

With the second half as the check period, the table above would have passed near -18. The check period also needs one lead time of
working time and some output, or a weekend would look steady.

A steady backlog was first taken for a lasting one. But a station with 0.8% of spare speed drains half a job an hour, which a
check period of an hour does not show. Of 216 settled stops in 75 random lines with constant times, 14 were wrong by over three jobs,
up to a cost of 55 in place of 0. So the backlog itself must now be within the tolerance, or the runs must have their greatest length.

| Request, 20 replications | Extension | Overall | In a longer run |
|---|---|---|---|
| `framing-4` stops in the next shift | 51 h | -23.0 | -24.6 (100 h) |
| The same in the last release | 45 min | -10.3 | |
| `maintenance-windows` | 72 h | -26.5, -22.0, -16.7 | -26.3, -22.0, -16.4 (150 h) |

The first took 5.6 s instead of 1.1 s on four threads of a shared machine (one run each).

## Repeating instead of continuing

The scheduler replaces a complete, unsettled job by one with twice the time after the changes. Continuing would need the end states of
up to 3,400 runs. The verdict depends only on the runs, so every scheduler takes the same steps. Until a repetition is complete, readers get the previous result.

Since the time doubles, continuing would save less than half. The last repetition is the cost: 168 h of the reference plant are 21 shifts. So repetitions end at 3 million
object-hours, and the result stays unsettled. A late stop of that plant then simulates at most 27 + 47 h instead of 27 + 47 + 87 + 168. The two that we tried, of a station and of an area, settled at 27 h.

A single what-if with an early stop gets no extension, as before, and so has no overall figure. The requests of a shift change keep their cost that way.
An explicit `extension` first kept `overall` and `rank`, because programs read them. But those programs then got the wrong rank
that this rule was made against, so both are now null there too.

## Limits

- One replication settles as soon as its noise fits the tolerance. The stop above then gave -35, and -21 after 100 h.
- Whether a parameter is set back is judged by means, and for an estimated object without `mtbf` and `mttr`.
