"""A source keeps its hold if its clock steps back by 1.5 s, and so stays current.

It should lose its hold as `wrong_clock`. --control steps back by 6 s.
"""

from clock_step_support import check_clock_step
from identity_support import IS_CONTROL, SECOND, run_case

STEP = 6 * SECOND if IS_CONTROL else 3 * SECOND // 2

run_case(lambda directory: check_clock_step(directory, STEP, 0.1, True, 5))
