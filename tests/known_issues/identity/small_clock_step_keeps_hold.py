"""A source keeps its hold after its clock steps back by about its request interval.

The source sends a reading every 2.5 s, and steps back by 2.75 s. It should lose its
hold as `wrong_clock`, but delays commit by the step. --control sends every 0.1 s.
"""

from clock_step_support import check_clock_step
from identity_support import IS_CONTROL, SECOND, run_case

INTERVAL_SECONDS = 0.1 if IS_CONTROL else 2.5
CLOCK_STEP = 11 * SECOND // 4

run_case(lambda path: check_clock_step(path, CLOCK_STEP, INTERVAL_SECONDS, True, 15))
