# Against release af517d9

The current figures are in [docs/performance.md](../docs/performance.md), which also describes the hardware and the commands.

## Kernel

The kernel got hooks for differential simulation and indexed snapshots, and processes got the new [pacer](round-pacing.md).
Both commits ran alternately on an idle server, three times, with two runs of each parallel engine in each turn. Millions of
committed events a second:

| Workload | af517d9 | a0d790a | Change |
|---|---|---|---|
| PHOLD, sequential | 16.1 (12.9-16.2) | 16.9 (16.8-17.3) | +5% |
| PHOLD, 16 threads | 80 (78-85) | 76 (68-82) | -6% |
| PHOLD, 8 processes | 24.7 (22.1-30.4) | 18.5 (16.9-20.9) | **-25%** |
| Reference plant, sequential | 4.6 (4.5-5.6) | 4.9 (3.5-4.9) | Within the range |
| Reference plant, 16 threads | 53 (41-56) | 50 (40-57) | Within the range |

Processes now undo 1.4 to 1.7 million of 22 million events, where they undid 0.23 million. The probable cause is the pacer's wider
window, which was tuned for exchanges of 12 ms between machines. We did not isolate it.
