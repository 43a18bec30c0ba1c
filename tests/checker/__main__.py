"""Records a run under faults, checks the record and prints a JSON report.

The exit status is 1 if a promise was violated. With --url, no faults are
injected: the cluster's operator injects them meanwhile, and removes them before
--duration has elapsed.
"""

import argparse
import contextlib
import json
import sys
import time
from pathlib import Path
from typing import Any

from checker.audit import DEFAULT_AUDIT_TIMEOUT
from checker.fault_schedule import (
    ALL_FAULTS,
    HistoryLostError,
    inject_faults,
    upgrade_cluster,
)
from checker.promises import check_record
from checker.workload import ACTIVITIES, Workload
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.faults import PROCESS_FAULTS
from harness.segment_files import wait_for_blocks
from harness.stall_faults import STALL_FAULTS

_DISK_SIZE_BYTES = 4 << 30


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.set_defaults(objects=600, lps=10)
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument(
        "--faults",
        nargs="*",
        choices=ALL_FAULTS,
        default=list(PROCESS_FAULTS),
        help="each is injected at least once; network and disk faults need root",
    )
    parser.add_argument(
        "--upgrade-from", type=Path, help="starts with this program; needs root"
    )
    parser.add_argument("--activities", nargs="*", choices=ACTIVITIES, default=[])
    parser.add_argument("--rate", type=int, default=1000, help="recorded readings/s")
    parser.add_argument("--feed-rate", type=int, default=0, help="added readings/s")
    parser.add_argument(
        "--wait-for-blocks",
        action="store_true",
        help="injects faults once the first 128 segments are compacted",
    )
    parser.add_argument("--ignore-lag", action="store_true", help="for a busy machine")
    parser.add_argument("--skip-verify", action="store_true", help="at a high rate")
    parser.add_argument(
        "--audit-timeout", type=float, default=DEFAULT_AUDIT_TIMEOUT, help="in seconds"
    )
    parser.add_argument("--verify-parts", type=int, default=1, help="replayed at once")
    parser.add_argument("--check", type=Path, help="only checks this earlier --output")
    return parser.parse_args()


def record_run(
    deployment: Deployment, workload: Workload, options: argparse.Namespace
) -> None:
    with contextlib.ExitStack() as stack:
        if options.feed_rate:
            stack.enter_context(workload.run_feed(options.feed_rate))
        stack.enter_context(workload.run_clients(options.rate))
        print("recording", file=sys.stderr)
        if deployment.cluster and options.upgrade_from:
            upgrade_cluster(deployment.cluster, workload.recorder)
        if deployment.cluster and options.wait_for_blocks:
            wait_for_blocks(deployment.cluster)
        if deployment.cluster and options.faults:
            schedule = (options.faults, options.duration, options.seed)
            inject_faults(deployment.cluster, workload.recorder, *schedule)
        else:
            time.sleep(options.duration)


def record_and_check(options: argparse.Namespace) -> dict[str, Any]:
    needs_devices = options.upgrade_from or (
        set(options.faults) - {*PROCESS_FAULTS, *STALL_FAULTS, "upgrade"}
    )
    disk_size_bytes = _DISK_SIZE_BYTES if needs_devices else None
    with open_deployment(options, disk_size_bytes) as deployment:
        with contextlib.ExitStack() as stack:
            if deployment.cluster:
                stack.callback(deployment.cluster.check_for_crashes)
            workload = Workload(deployment, options.seed, options.activities)
            stack.enter_context(workload)
            record_run(deployment, workload, options)
            print("auditing", file=sys.stderr)
            workload.run_audit(
                not options.skip_verify,
                options.upgrade_from,
                options.audit_timeout,
                options.verify_parts,
            )
        return check_record(deployment.directory, not options.ignore_lag)


def main() -> int:
    options = parse_options()
    if options.check:
        report = check_record(options.check, not options.ignore_lag)
    else:
        try:
            report = record_and_check(options)
        except HistoryLostError as error:
            violation = {"count": 1, "examples": [str(error)]}
            report = {"violations": {"P1 stored history": violation}}
    print(json.dumps(report, indent=2))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
