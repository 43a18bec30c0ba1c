"""Runs the `twinwarp` and `curl` examples of the docs, on plants without a feed."""

import itertools
import json
import os
import re
import select
import shlex
import subprocess
import sys
import time

import pytest

from local_cluster import BINARY, REPOSITORY, run_twinwarp, wait_until
from mqtt_support import run_broker

PAGES = {x.stem: x for x in [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]}
PROGRAMS = ("twinwarp ", "curl ", "mosquitto_pub ")
# These create their own cluster.
SCRIPT_PAGES = ("README", "tutorial")
WELD_PAGES = (
    "api",
    "crews",
    "events",
    "historian",
    "late-readings",
    "mqtt",
    "telegraf",
)
# tests/package_lifecycle.sh follows their steps that need the package.
CREDENTIAL_PAGES = ("security", "operations")
EXCLUDED_PAGES = {
    "performance": "benchmarks",
    "plant-validation": "benchmarks",
}
# A million readings a second, a plant of 60,000 objects, and uninitialized nodes.
EXCLUDED_PATTERN = re.compile(r"--shard \$I|--objects 60000|cluster init --config")
# The retries wait for the first forecast of a new cluster.
PRELUDE = """set -e -o pipefail
curl() { command curl -sSf --retry 30 --retry-delay 1 --retry-all-errors "$@"; }
"""
INPUT_FILES = {
    "orders.csv": "id,sequence,variant,color\nWVW0000481,481,suv,red\n",
    "rush.csv": "id,sequence,variant,color\nWVW0000777,1,suv,red\n",
    "export.csv": "time,tag,value\n2027-01-07 07:00:00,weld.current,7.5\n",
    "week.csv": "time,tag,value\n2027-01-04T07:00:00Z,framing.fault,0\n",
}


def list_blocks(page):
    pattern = r"^ *```sh\n(.*?)^ *```"
    return re.findall(pattern, PAGES[page].read_text(), re.DOTALL | re.MULTILINE)


def list_commands(page):
    """Joins the lines of each command."""
    commands, text = [], ""
    for line in "".join(list_blocks(page)).splitlines():
        text += line.strip() + "\n"
        if not line.endswith("\\") and text.split(" # ")[0].count("'") % 2 == 0:
            commands.append(re.sub(r" +# .*", "", text.replace("\\\n", "")).strip())
            text = ""
    return [
        command
        for command in commands
        if command.startswith(PROGRAMS) and not EXCLUDED_PATTERN.search(command)
    ]


def expand_synopsis(command):
    """Omits what is in brackets, and returns a command for each alternative."""
    if not command.startswith("twinwarp"):
        return [command]
    first, *others = re.sub(r" \[--.*?\]", "", command).split(" | --")
    return [first, *(f"{first.rpartition(' --')[0]} --{other}" for other in others)]


def create_weld_plant():
    plant = json.loads((REPOSITORY / "examples/repair-crews.json").read_text())
    next(x for x in plant["objects"] if x["name"] == "weld")["area"] = "paint"
    kinds = {
        "weld.fault": "fault",
        "weld.current": "analog",
        "oven.temperature": "analog",
    }
    sensors = [{"name": x, "object": "weld", "kind": kinds[x]} for x in kinds]
    return plant | {"sensors": sensors}


def start_shell(script, directory, **variables):
    variables["PATH"] = f"{BINARY.parent}:{os.environ['PATH']}"
    return subprocess.Popen(
        ["bash", "-c", PRELUDE + script],
        cwd=directory,
        env=os.environ | variables | {"XDG_STATE_HOME": str(directory)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def check_exit(process):
    """Returns the output."""
    output = process.communicate(timeout=300)[0]
    assert process.returncode == 0, f"{process.args[-1]}\n{output}"
    return output


def check_endless_command(command, directory):
    with start_shell(f"exec {command}", directory) as process:
        try:
            if cursor_file := re.search(r"--cursor-file (\S+)", command):
                wait_until((directory / cursor_file[1]).exists)
            else:
                assert select.select([process.stdout], [], [], 60)[0], command
                line = process.stdout.readline()
                assert re.search('"cursor"|subscribed', line), f"{command}\n{line}"
        finally:
            process.kill()


def run_examples(pages, cluster, plant, directory):
    (directory / "examples").symlink_to(REPOSITORY / "examples")
    for name, text in INPUT_FILES.items():
        (directory / name).write_text(text)
    start = cluster.get_commit_point()
    cluster.wait_for_commit(start + 1)
    end = cluster.get_commit_point()
    with run_broker(directory) as broker:
        replacements = {
            r"\$?\bURL\b": cluster.url,
            r"\bNAME\b": "weld",
            r"--broker mqtt\S+": f"--broker 127.0.0.1 --broker-port {broker.port}",
            r"-h mqtt\S+": f"-h 127.0.0.1 -p {broker.port}",
            r"from[= ]\d{4}-[\w:-]+": lambda match: f"{match[0][:5]}{start}",
            r"to[= ]\d{4}-[\w:-]+": lambda match: f"{match[0][:3]}{end}",
            r"(feed .*--duration) \S+": r"\1 1s",
            "--horizon 24h": "--horizon 2h",
            r"(replications\"?:?) \d+": r"\1 2",
        }
        for page in pages:
            (directory / "plant.json").write_text(json.dumps(plant))
            output = ""
            commands = map(expand_synopsis, list_commands(page))
            for command in itertools.chain.from_iterable(commands):
                for pattern, replacement in replacements.items():
                    command = re.sub(pattern, replacement, command)
                if command.endswith("/ID"):
                    command = command.removesuffix("ID") + json.loads(output)["id"]
                if re.search("--follow|mqtt-bridge", command):
                    check_endless_command(command, directory)
                else:
                    shell = start_shell(command, directory, TWINWARP_URL=cluster.url)
                    output = check_exit(shell)


def test_examples_of_a_weld_station(start_cluster, tmp_path):
    plant = create_weld_plant()
    # The examples write readings without a hold.
    cluster = start_cluster("--lateness=5s", plant=plant, node_count=1)
    run_examples(WELD_PAGES, cluster, plant, tmp_path)


def test_examples_with_credentials(start_cluster, tmp_path):
    cluster = start_cluster(
        "--tls", "--lateness=5s", plant=create_weld_plant(), node_count=1
    )
    credentials = cluster.directory / "credentials"
    variables = {
        "TWINWARP_URL": cluster.url,
        "TWINWARP_CA_FILE": str(credentials / "ca.pem"),
        "TWINWARP_TOKEN": (credentials / "tokens/admin.token").read_text().strip(),
    }
    program = PAGES["python"].read_text().split("```python")[1].split("```")[0]
    names = f"URLS, TOKEN = {cluster.urls!r}, {variables['TWINWARP_TOKEN']!r}\n"
    subprocess.run(
        [sys.executable, "-c", names + program.replace('"8h"', '"1h"')],
        cwd=credentials,
        env={"PYTHONPATH": str(REPOSITORY / "python")},
        check=True,
    )

    replacements = {
        "cluster.json": cluster.directory / "node-config.json",
        "/backup/twin": tmp_path / "backup",
        "/mnt/twin1 /mnt/twin3 /mnt/twin4": cluster.directory,
        "2026-03-02T06:00:00Z": time.time_ns(),
    }
    for command in itertools.chain.from_iterable(map(list_commands, CREDENTIAL_PAGES)):
        if "--data-dir" in command:
            cluster.stop()
        for text, replacement in replacements.items():
            command = command.replace(text, str(replacement))
        check_exit(start_shell(command, tmp_path, **variables))


@pytest.mark.idle_cores
def test_examples_of_the_body_and_paint_plant(start_cluster, tmp_path):
    plant = json.loads((REPOSITORY / "examples/body-and-paint.json").read_text())
    # It is between 11:00 and 12:00 in the plant, and the history covers that shift.
    for calendar in plant["calendars"]:
        calendar["time_zone"] = f"Etc/GMT{time.gmtime().tm_hour - 11:+}"
    cluster = start_cluster("--initial-downtime=7h", plant=plant, node_count=1)
    cluster.wait_for_commit(time.time_ns())
    other_pages = {*SCRIPT_PAGES, *WELD_PAGES, *CREDENTIAL_PAGES, *EXCLUDED_PAGES}
    pages = sorted(PAGES.keys() - other_pages)
    # Its example shortens the lateness.
    pages.sort(key=lambda page: page == "configuration")
    run_examples(pages, cluster, plant, tmp_path)


@pytest.mark.idle_cores
@pytest.mark.parametrize("page", SCRIPT_PAGES)
def test_page_runs_as_one_script(page, tmp_path):
    (tmp_path / "examples").symlink_to(REPOSITORY / "examples")
    script = "".join(list_blocks(page))
    script = re.sub(r"^(make|export PATH).*", "", script, flags=re.MULTILINE)
    script = re.sub(r"(feed .*--duration) \S+", r"\1 1s", script)
    script = script.replace("/tmp/", f"{shlex.quote(str(tmp_path))}/")
    try:
        check_exit(start_shell(script, tmp_path))
    finally:
        for path in tmp_path.rglob("cluster.json"):
            run_twinwarp("cluster", "down", "--data-dir", path.parent, check=False)
