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


def build_simulator(tree: Path, job_count: int) -> Path:
    target = "twinwarp_simulator_main"
    run_build_command(tree, "ninja", "-Cbuild", f"-j{job_count}", target)
    return tree / "build/bin/twinwarp_simulator"


def build_mutant(tree: Path, mutation: Mutation, job_count: int) -> Path:
    path = tree / "src" / mutation.path
    source = path.read_text()
    if source.count(mutation.original) != 1:
        sys.exit(f"{mutation.name}: src/{mutation.path} no longer matches the patch")
    path.write_text(source.replace(mutation.original, mutation.replacement))
    simulator = build_simulator(tree, job_count)
    path.write_text(source)
    return simulator


def list_failures(simulator: Path, *arguments: str) -> list[tuple[int, str]]:
    """Returns the failed seeds in ascending order, each with its message."""
    command = [str(simulator), "--max-failures=1", "--cpu-limit=30", *arguments]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)
    return sorted((int(seed), message) for seed, message in failures)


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
        original = tree / "original_simulator"
        shutil.copy(build_simulator(tree, options.jobs), original)
        for name in options.names or mutations:
            mutant = build_mutant(tree, mutations[name], options.jobs)
            failures = list_failures(
                mutant, f"--count={options.count}", f"--jobs={options.jobs}"
            )
            if not failures:
                print(f"{name}: NOT DETECTED", flush=True)
                exit_status = 1
                continue
            seed, message = failures[0]
            if list_failures(original, f"--seed={seed}"):
                sys.exit(f"seed {seed} fails without a mutation")
            print(f"{name}: seed {seed}: {message[:160]}", flush=True)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
