# How the kernel's alternatives were measured

The entries on [rollback](rollback.md), [cancellation](cancellation.md),
[state saving](state-saving.md), the [window](optimism-window.md), [pending events](pending-events.md)
and [prefetching](prefetching.md) share one method. Commit 229e1c9 has every alternative behind an
environment variable (`src/kernel/experiment.h`), and the driver `kernel_experiment`; 3804f39 removes
them. Figures are seconds: the median and range of six alternating runs on an idle 32-core virtual
machine. All variants of a workload gave the same digest.

| Workload | Arguments | What it is |
|---|---|---|
| Sequential | `plant 0.3 0` | 18 minutes of the reference plant |
| Small worker | `OBJECTS=750 plant 25 1` | One Time Warp worker with a plant of 750 objects, which fits in cache |
| 16 threads | `plant 2 16` | 2 h of the reference plant, partitioned by LP |
| Cut lines | `split 1 16` | 1 h, with ranges of 10 objects dealt to 16 threads, which cuts zero-delay links |
| Live | `live 30 5` | 30 s of 30,000 readings/s, a quarter on 50 sensors, 1% out of range, each 10-110 ms late. Five engines on one thread run 1 s ahead, record history and commit every 10 ms. |
| PHOLD | `phold 1 0.5 0 200 16` | Lookahead 0, half of the events remote, 16 threads |

**Noise misled the first attempt.** On a machine shared with builds, a sweep of window settings gave
1.3 to 5.6 s for 4 h of the plant, and suggested that a narrow window was several times faster. On the idle
machine the same settings differed by less than their ranges. A descheduled thread holds GVT, and all
others then spin at the horizon, so parallel runs suffer far more from noise than sequential ones.
