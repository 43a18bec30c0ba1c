"""Checks that the fault simulator detects the removal of each protocol rule.

Copies the working tree to a temporary directory, and for each mutation patches
it, builds the simulator and runs seeds until one fails. Exits with status 1 if
a mutation is not detected.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from mutations import MUTATIONS, Mutation

REPOSITORY = Path(__file__).resolve().parents[2]


def copy_working_tree(destination: Path) -> None:
    listing = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True)
    for name in listing.splitlines():
        (destination / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, destination / name)


def run_build_command(tree: Path, *command: str) -> None:
    environment = {**os.environ, "CCACHE_BASEDIR": str(tree), "CCACHE_NOHASHDIR": "1"}
    result = subprocess.run(command, cwd=tree, env=environment, capture_output=True)
    if result.returncode != 0:
        sys.exit((result.stdout + result.stderr).decode())


def find_failure(
    tree: Path, mutation: Mutation, options: argparse.Namespace
) -> str | None:
    """Returns the message of the lowest failed seed with `mutation` applied."""
    path = tree / "src" / mutation.path
    source = path.read_text()
    if source.count(mutation.original) != 1:
        sys.exit(f"{mutation.name}: src/{mutation.path} no longer matches the patch")
    path.write_text(source.replace(mutation.original, mutation.replacement))
    jobs = str(options.jobs)
    run_build_command(tree, "ninja", "-Cbuild", "-j", jobs, "twinwarp_simulator_main")
    path.write_text(source)
    output = subprocess.run(
        [tree / "build/bin/twinwarp_simulator", "--max-failures", "1"]
        + ["--count", str(options.count), "--jobs", jobs],
        capture_output=True,
        text=True,
    ).stdout
    failures = re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)
    if not failures:
        return None
    seed, message = min(failures, key=lambda failure: int(failure[0]))
    return f"seed {seed}: {message[:160]}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to run; default: all")
    parser.add_argument("--count", type=int, default=20000, help="seeds for each")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    mutations = {mutation.name: mutation for mutation in MUTATIONS}
    if unknown_names := set(options.names) - set(mutations):
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")

    exit_status = 0
    with tempfile.TemporaryDirectory() as directory:
        tree = Path(directory)
        copy_working_tree(tree)
        run_build_command(tree, "cmake", "-S.", "-Bbuild", "-GNinja")
        for name in options.names or mutations:
            failure = find_failure(tree, mutations[name], options)
            print(f"{name}: {failure or 'NOT DETECTED'}", flush=True)
            exit_status |= failure is None
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
