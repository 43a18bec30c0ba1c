"""A source keeps its hold if its clock steps back by 6 s while it has no reading.

It should lose its hold as `wrong_clock`. With --control each request has a reading.
"""

from clock_step_support import check_clock_step
from identity_support import IS_CONTROL, SECOND, run_case

run_case(lambda directory: check_clock_step(directory, 6 * SECOND, 0.1, IS_CONTROL, 5))
