"""Marks the tests of open bugs. A crash of a node fails each of them."""

import pytest


class KnownIssueError(Exception):
    """The bug that a test reproduces has occurred."""


# Any other exception fails the test.
expected_failure = pytest.mark.xfail(raises=KnownIssueError, strict=True)
# A lost race can also end in a failed precondition, or in a TimeoutError.
timing_dependent_failure = pytest.mark.xfail(
    raises=(KnownIssueError, AssertionError, TimeoutError), strict=False
)


def check_promise(is_kept: bool, observation: object) -> None:
    if not is_kept:
        raise KnownIssueError(observation)
