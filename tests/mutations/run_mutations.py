"""Checks that the tests detect the removal of each protocol rule.

Copies the working tree to a temporary directory, applies all mutations and
builds once; an environment variable then selects a mutation. For each one, runs
the scripted tests and then simulator seeds, until the first failure. Exits with
status 1 if a mutation is not detected.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from mutations import Mutation, load_mutations

MUTATIONS = load_mutations()
REPOSITORY = Path(__file__).resolve().parents[2]
SCRIPTED_TESTS = "build/bin/scripted_test"
# By mutation, what to run first: a scripted test, or "simulator" with its flags.
DETECTING_TESTS = dict(
    line.split("\t")
    for line in Path(__file__).with_name("detecting_tests.tsv").read_text().splitlines()
)
SIMULATOR = "build/bin/twinwarp_simulator"
# A mutant may loop forever.
CPU_LIMIT_SECONDS = 60
# Keeps passing scripted tests far below that limit, which would count as a detection.
SHARD_COUNT = 8


@dataclass(frozen=True)
class Failure:
    description: str
    # Runs only the failed test or seed.
    command: list[str]


def get_variable_name(mutation: Mutation) -> str:
    return f"TWINWARP_MUTANT_{mutation.name.upper()}"


def copy_working_tree(destination: Path) -> None:
    listing = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True)
    for name in listing.splitlines():
        (destination / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, destination / name)


def apply_mutation(tree: Path, mutation: Mutation) -> None:
    path = tree / "src" / mutation.path
    source = path.read_text()
    if source.count(mutation.original) != 1:
        sys.exit(f"{mutation.name}: src/{mutation.path} no longer matches the patch")
    condition = (
        "([] { static const bool is_selected ="
        f' std::getenv("{get_variable_name(mutation)}"); return is_selected; }}())'
    )
    replacement = mutation.replacement.replace("ORIGINAL", mutation.original)
    replacement = replacement.replace("MUTANT", condition)
    source = source.replace(mutation.original, replacement)
    path.write_text("#include <cstdlib>\n" + source)


def build_programs(tree: Path, job_count: int) -> None:
    targets = ["twinwarp_simulator_main", "scripted_test"]
    # Lets ccache reuse the objects of another checkout.
    environment = os.environ | {"CCACHE_BASEDIR": str(tree), "CCACHE_NOHASHDIR": "1"}
    for command in (
        ["cmake", "-S.", "-Bbuild", "-GNinja"],
        ["ninja", "-Cbuild", f"-j{job_count}", *targets],
    ):
        result = subprocess.run(
            command, cwd=tree, env=environment, capture_output=True, text=True
        )
        if result.returncode != 0:
            sys.exit(result.stdout + result.stderr)


def run_program(
    tree: Path, mutation: Mutation | None, command: list[str]
) -> subprocess.CompletedProcess[str]:
    selection = {get_variable_name(mutation): "1"} if mutation else {}
    return subprocess.run(
        ["prlimit", f"--cpu={CPU_LIMIT_SECONDS}:unlimited", "--core=0", *command],
        cwd=tree,
        env=os.environ | selection,
        capture_output=True,
        text=True,
    )


def find_failed_test(tree: Path, mutation: Mutation) -> Failure | None:
    for shard_index in range(SHARD_COUNT):
        command = ["env", f"GTEST_TOTAL_SHARDS={SHARD_COUNT}"]
        command += [f"GTEST_SHARD_INDEX={shard_index}", SCRIPTED_TESTS]
        result = run_program(tree, mutation, [*command, "--gtest_fail_fast"])
        if result.returncode != 0:
            break
    else:
        return None
    pattern = r"^\[ RUN +\] (\S+)\n(?!.*Skipped|\[  SKIPPED)"
    name = re.findall(pattern, result.stdout, re.MULTILINE)[-1]
    return Failure(name, [SCRIPTED_TESTS, f"--gtest_filter={name}"])


def find_failed_seed(
    tree: Path, mutation: Mutation, seed_count: int, job_count: int, *flags: str
) -> Failure | None:
    program = [SIMULATOR, *flags]
    command = [*program, f"--count={seed_count}", f"--jobs={job_count}"]
    command += ["--max-failures=1", f"--cpu-limit={CPU_LIMIT_SECONDS}"]
    output = run_program(tree, mutation, command).stdout
    failures = re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)
    if not failures:
        return None
    seed, message = min(failures, key=lambda failure: int(failure[0]))
    return Failure(f"seed {seed}: {message[:100]}", [*program, f"--seed={seed}"])


def run_detecting_test(
    tree: Path, mutation: Mutation, seed_count: int, job_count: int
) -> Failure | None:
    if mutation.name not in DETECTING_TESTS:
        return None
    name, *flags = DETECTING_TESTS[mutation.name].split()
    if name == "simulator":
        return find_failed_seed(tree, mutation, seed_count, job_count, *flags)
    command = [SCRIPTED_TESTS, f"--gtest_filter={name}"]
    has_failed = run_program(tree, mutation, command).returncode != 0
    return Failure(name, command) if has_failed else None


def report_outcome(tree: Path, mutation: Mutation, failure: Failure | None) -> bool:
    """Prints one line, and returns whether `mutation` counts as detected."""
    if failure is None:
        print(f"{mutation.name}: NOT DETECTED", flush=True)
        return False
    is_caused = run_program(tree, None, failure.command).returncode == 0
    warning = "" if is_caused else "FAILS WITHOUT THE MUTATION: "
    print(f"{mutation.name}: {warning}{failure.description}", flush=True)
    return is_caused


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to run; default: all")
    parser.add_argument("--count", type=int, default=2000, help="seeds for each")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--only-simulator", action="store_true", help="skip the scripted tests"
    )
    parser.add_argument(
        "--check-patches", action="store_true", help="only apply the patches"
    )
    options = parser.parse_args()
    if unknown_names := set(options.names) - {entry.name for entry in MUTATIONS}:
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    return options


def main() -> int:
    options = parse_options()
    selected = [
        mutation
        for mutation in MUTATIONS
        if mutation.name in options.names or not options.names
    ]
    with tempfile.TemporaryDirectory() as directory:
        tree = Path(directory)
        copy_working_tree(tree)
        for mutation in MUTATIONS:
            apply_mutation(tree, mutation)
        if options.check_patches:
            return 0
        build_programs(tree, options.jobs)
        failed_tests: list[Failure | None] = [None] * len(selected)
        limits = (options.count, options.jobs)

        def run_tests(mutation: Mutation) -> Failure | None:
            failure = run_detecting_test(tree, mutation, *limits)
            return failure or find_failed_test(tree, mutation)

        if not options.only_simulator:
            with ThreadPoolExecutor(options.jobs) as executor:
                failed_tests = list(executor.map(run_tests, selected))
        outcomes = [
            report_outcome(
                tree,
                mutation,
                failed_test
                or find_failed_seed(tree, mutation, *limits)
                or find_failed_seed(tree, mutation, *limits, "--zones"),
            )
            for mutation, failed_test in zip(selected, failed_tests)
        ]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
