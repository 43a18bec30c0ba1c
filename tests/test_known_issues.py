"""Runs the reproduction of each open bug as an expected failure.

A script exits with 1 on its bug, with 0 if the promise holds, and with 2 if its setup
failed. Only the first is the expected failure.
"""

import csv
import os
import re
import subprocess
import sys
import tempfile

import pytest

from harness.markers import requires_virtual_devices
from local_cluster import REPOSITORY
from support.known_issues import KnownIssueError

pytestmark = pytest.mark.idle_cores

SCRIPT_DIRECTORY = REPOSITORY / "tests/known_issues"
INDEX_LINES = (SCRIPT_DIRECTORY / "index.tsv").read_text().splitlines()
CASES = list(csv.DictReader(INDEX_LINES, delimiter="\t"))
# The shell stays process 1, so that it reaps the nodes.
NAMESPACE_COMMAND = [
    *"unshare --net --pid --mount-proc --kill-child bash -c".split(),
    'ip link set lo up || exit 2; env --default-signal "$@"; exit $?',
    "bash",
]


def create_parameter(case):
    mark = pytest.mark.xfail(
        raises=KnownIssueError,
        reason=case["issue"],
        strict=case["failure"] == "deterministic",
    )
    arguments = case["arguments"].split()
    return pytest.param(case["script"], arguments, marks=mark, id=case["script"])


@requires_virtual_devices
@pytest.mark.parametrize("script, arguments", map(create_parameter, CASES))
def test_promise_holds(script, arguments):
    command = [sys.executable, SCRIPT_DIRECTORY / "run_script.py"]
    with tempfile.TemporaryDirectory() as directory:
        # Some scripts run nodes as other users.
        os.chmod(directory, 0o755)
        result = subprocess.run(
            [*NAMESPACE_COMMAND, *command, SCRIPT_DIRECTORY / script, *arguments],
            cwd=REPOSITORY,
            env=os.environ | {"TMPDIR": directory, "PYTHONPATH": "tests:python"},
            timeout=600,
        )
    if result.returncode == 1:
        raise KnownIssueError(script)
    assert result.returncode == 0, "the setup failed"


def list_commented_issues():
    paths = [
        *REPOSITORY.glob("src/**/*_test.cc"),
        *REPOSITORY.glob("tests/**/test_*.py"),
    ]
    pattern = re.compile(r"^(?://|#) Known issue: (.+)\.$", re.MULTILINE)
    return {title for path in paths for title in pattern.findall(path.read_text())}


def test_documentation_lists_each_issue():
    page = (REPOSITORY / "docs/known-issues.md").read_text()
    titles = re.findall(r"^- \*\*(.+?)\.\*\*", page, re.MULTILINE)
    assert set(titles) == {case["issue"] for case in CASES} | list_commented_issues()


def test_index_lists_each_script():
    assert sorted(case["script"] for case in CASES) == sorted(
        str(path.relative_to(SCRIPT_DIRECTORY))
        for path in SCRIPT_DIRECTORY.glob("*/*.py")
        if not path.stem.endswith("_support")
    )
