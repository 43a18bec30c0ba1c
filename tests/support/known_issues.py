"""Marks the tests of open bugs. Any exception but KnownIssueError fails such a test."""

import pytest


class KnownIssueError(Exception):
    """The bug that a test reproduces has occurred."""


expected_failure = pytest.mark.xfail(raises=KnownIssueError, strict=True)
timing_dependent_failure = pytest.mark.xfail(raises=KnownIssueError, strict=False)


def check_promise(is_kept: bool, observation: object) -> None:
    if not is_kept:
        raise KnownIssueError(observation)
