"""After the faults: repeats every query and exports the history."""

import contextlib
import gzip
import heapq
import itertools
import json
import random
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Iterable, Iterator, Optional
from urllib.parse import quote

from checker.history import LOST_HOLD_SEQUENCES
from checker.record import Recorder, RecordingClient
from checker.request_pool import RequestPool
from harness.client import NO_RESPONSE, SECOND, Client, Endpoints, get_time
from harness.deployment import Deployment
from harness.faults import FAULTS
from local_cluster import BINARY, LocalCluster, parse_time, run_twinwarp, wait_until

# No admitted reading, the feed's included, is stamped later after it is sent.
_MAX_LEAD = SECOND
_EXPORT_INTERVAL = 5 * SECOND
_MAX_EXPORT_COUNT = 200
_VERIFIED_INTERVAL_COUNT = 6
# In progress at once. Nodes treat eight as a flood, and then answer fewer each second.
_MAX_PLANT_QUERY_COUNT = 5
# In seconds.
_COMMAND_TIMEOUT = 1800
_SCENARIO_TIMEOUT = 600
DEFAULT_AUDIT_TIMEOUT = 3600


class Audit:
    """Covers the history after `earliest_time`, or all if the plant is given.

    A step raises TimeoutError if it has work left `timeout` seconds after the start.
    """

    def __init__(
        self,
        deployment: Deployment,
        recorder: Recorder,
        earliest_time: int,
        timeout: float = DEFAULT_AUDIT_TIMEOUT,
    ) -> None:
        self._nodes = _list_existing_nodes(deployment.endpoints)
        self._pool = RequestPool(self._nodes, timeout)
        self._deployment = deployment
        self._endpoints = deployment.endpoints
        self._recorder = recorder
        self._client = RecordingClient("audit", recorder, deployment.endpoints)
        self._unrecorded_client = Client(deployment.endpoints)
        self._status = self._client.get_json("/v1/status")
        self._earliest_time = earliest_time
        self._start_time = earliest_time
        if deployment.plant:
            self._start_time = parse_time(self._status["start_time"])
        self._end_time = get_time() + _MAX_LEAD
        self._client.wait_for_commit(self._end_time)
        versions = self._client.get_json("/v1/status")["versions"]
        # Of the last upgrade of the model.
        self._switch_time: Optional[int] = None
        # The time after which each revision of the plant applies.
        self._revision_times = {0: 0}
        for earlier, version in itertools.pairwise(versions):
            if earlier["model_version"] != version["model_version"]:
                self._switch_time = parse_time(version["after"])
            else:
                self._revision_times[version["revision"]] = parse_time(version["after"])
        self._client.get_json(f"/v1/summary?at={self._end_time}")

    def repeat_queries(self, paths: list[str]) -> None:
        send_queries = partial(
            self._pool.run_requests,
            partial(RecordingClient, "audit", self._recorder, self._endpoints),
            lambda client, path: client.send_until_decided("GET", path).status,
        )
        paths = list(dict.fromkeys(paths))
        send_queries([x for x in paths if _is_object_query(x)])
        plant_paths = [x for x in paths if not _is_object_query(x)]
        send_queries(plant_paths, _MAX_PLANT_QUERY_COUNT)

    def read_first_states(self, objects: Iterable[str]) -> None:
        names = (quote(name, safe="") for name in sorted(objects))
        time = self._earliest_time
        self.repeat_queries([f"/v1/objects/{name}?at={time}" for name in names])

    def collect_scenarios(self, paths: list[str]) -> None:
        """Waits for all what-ifs together; one that has not ended violates P3."""
        pending_paths = list(paths)

        def has_ended(path: str) -> bool:
            reply = self._unrecorded_client.send_until_decided("GET", path)
            return reply.json.get("status") not in ("queued", "running")

        def have_all_ended() -> bool:
            pending_paths[:] = itertools.dropwhile(has_ended, pending_paths)
            return not pending_paths

        timeout = min(_SCENARIO_TIMEOUT, self._pool.get_remaining_time())
        with contextlib.suppress(TimeoutError):
            wait_until(have_all_ended, timeout)
        # The pool's deadline may have passed during that wait.
        RequestPool(self._nodes, _SCENARIO_TIMEOUT).run_on_several_nodes(
            partial(RecordingClient, "audit", self._recorder, self._endpoints),
            lambda client, path: client.send_until_decided("GET", path).status,
            paths,
        )

    def export_revisions(self) -> None:
        if len(self._revision_times) == 1:
            return
        for revision, time in self._revision_times.items():
            plant = self._unrecorded_client.get_json(f"/v1/plant?revision={revision}")
            note = {
                "after": time,
                "objects": [entry["name"] for entry in plant["objects"]],
                "sensors": {x["name"]: x["object"] for x in plant["sensors"]},
                "capacities": {x["name"]: x.get("capacity") for x in plant["objects"]},
            }
            self._recorder.add_note("revision", note)

    def query_backup(self, directory: Path, paths: list[str]) -> None:
        """Restores a backup on one node, repeats `paths` there, and deletes it."""
        with tempfile.TemporaryDirectory() as root, LocalCluster(
            Path(root), None, f"--backup={directory}", node_count=1
        ) as cluster:
            endpoints = Endpoints(cluster.urls)
            client = RecordingClient("restored", self._recorder, endpoints)
            for path in dict.fromkeys(paths):
                client.send_until_decided("GET", path)
        shutil.rmtree(directory)

    def back_up_disks(self, directory: Path) -> None:
        """Kills all nodes of the local cluster, and backs up all disks but two."""
        cluster = self._deployment.cluster
        assert cluster, "the activity disk-backup needs a local cluster"
        nodes = cluster.generator.sample(cluster.nodes, cluster.node_count - 2)
        fault = {"name": "disk-backup", "nodes": cluster.indices}
        self._recorder.add_note("fault", fault)
        with FAULTS["kill-all"](cluster, cluster.indices):
            disks = (node["data_dir"] for node in nodes)
            run_twinwarp("backup", "--data-dir", *disks, f"--output={directory}")

    def export_history(self, objects: list[str], feed_time: Optional[int]) -> None:
        """Exports the readings of `objects`, or all readings if it is empty.

        The closes of a feed's sources are logged after `feed_time`.
        """
        start, end = self._start_time, self._end_time
        lines: Iterable[bytes]
        if objects:
            exports = self._pool.run_requests(
                partial(Client, self._endpoints),
                lambda client, name: _fetch_readings(client, start, end, name),
                objects,
            )
            lines = heapq.merge(*exports, key=lambda line: json.loads(line)["time"])
        else:
            lines = self._stream_readings(start, end)
        with gzip.open(self._recorder.history_path, "wb", compresslevel=3) as file:
            file.writelines(lines)
        note: dict[str, Any] = {"from": start, "to": end, "is_complete": not objects}
        note["replay_from"] = self._get_replay_start()
        if objects:
            # Neither the export nor `verify` has all readings before a switch.
            unreplayed_lines = self._stream_readings(start, note["replay_from"])
            note["unreplayed_count"] = sum(1 for _ in unreplayed_lines)
            if feed_time:
                outages = _select_outages(self._stream_readings(feed_time, end))
                outages -= _select_outages(itertools.chain(*exports))
                note["unsampled_outage_count"] = len(outages)
        self._recorder.add_note("history", note)

    def verify_history(self, part_count: int) -> None:
        """Replays consecutive parts at once, each through another active node.

        A part starts from the committed state with which the previous one is compared.
        """
        start = self._get_replay_start()
        length = self._end_time - start
        times = [start + length * x // part_count for x in range(part_count + 1)]
        nodes = self._unrecorded_client.get_json("/v1/routing")["nodes"]
        active_nodes = [x["index"] for x in reversed(nodes) if x["state"] == "active"]
        timeout = self._pool.get_remaining_time()
        verify_part = partial(run_verify, self._deployment, timeout=timeout)
        with ThreadPoolExecutor(part_count) as executor:
            intervals = (times[:-1], times[1:], itertools.cycle(active_nodes))
            reports = list(executor.map(verify_part, *intervals))
        report = merge_verify_reports(reports)
        print(f"verify: {report}", file=sys.stderr)
        self._recorder.add_note("verify", report)

    def verify_intervals(self) -> None:
        generator = random.Random(self._end_time)
        for _ in range(_VERIFIED_INTERVAL_COUNT):
            start = generator.randrange(self._get_replay_start(), self._end_time)
            end = generator.randint(start + 1, self._end_time)
            report = run_verify(self._deployment, start, end)
            self._recorder.add_note("interval_replay", report)

    def simulate_history(self, plant: Path, earlier_binary: Optional[Path]) -> None:
        """Requires: export_history exported all readings.

        It ends with the first revision of the plant, or at a version switch, before
        which `earlier_binary` replays the history.
        """
        end, binary = self._end_time, BINARY
        if edit_times := [x for x in self._revision_times.values() if 0 < x < end]:
            for time in (random.Random(end).choice(edit_times) + 1, end):
                self._read_all_objects(plant, time)
            end = edit_times[0]
        if self._switch_time and earlier_binary:
            self._read_all_objects(plant, end)
            end, binary = self._switch_time, earlier_binary
        with tempfile.NamedTemporaryFile(suffix=".jsonl") as readings:
            with gzip.open(self._recorder.history_path) as file:
                readings.writelines(
                    x for x in file if parse_time(json.loads(x)["time"]) <= end
                )
            readings.flush()
            for time in (random.Random(end).randint(self._earliest_time, end), end):
                output = run_twinwarp(
                    "simulate",
                    plant,
                    f"--readings={readings.name}",
                    f"--start={self._start_time}",
                    f"--seed={self._status['seed']}",
                    f"--duration={time - self._start_time}ns",
                    "--json",
                    timeout=_COMMAND_TIMEOUT,
                    binary=binary,
                )
                result = json.loads(output.stdout)
                self._recorder.add_note("simulate", {**result, "time": time})
                self._read_all_objects(plant, time)

    def _get_replay_start(self) -> int:
        return max(self._start_time, self._switch_time or 0)

    def _read_all_objects(self, plant: Path, time: int) -> None:
        text = plant.read_bytes()
        if len(self._revision_times) > 1:
            text = self._unrecorded_client.get_body(f"/v1/plant?at={time}")
        objects = json.loads(text)["objects"]
        names = (quote(item["name"], safe="") for item in objects)
        paths = [f"/v1/objects/{name}?at={time}" for name in names]
        self.repeat_queries([f"/v1/summary?at={time}", *paths])

    def _stream_readings(self, start: int, end: int) -> Iterator[bytes]:
        length = max(_EXPORT_INTERVAL, (end - start) // _MAX_EXPORT_COUNT)
        for after in range(start, end, length):
            through = min(after + length, end)
            self._unrecorded_client.select_next_node()
            yield from _fetch_readings(self._unrecorded_client, after, through, None)


def _is_object_query(path: str) -> bool:
    return path.startswith("/v1/objects/") or "object=" in path


def _list_existing_nodes(endpoints: Endpoints) -> list[int]:
    """Omits only a node that is not active and does not respond."""

    def is_present(node: Any) -> bool:
        client = Client(endpoints, node["index"])
        return (
            node["state"] == "active"
            or client.send_request("GET", "/v1/node").status != NO_RESPONSE
        )

    nodes = Client(endpoints).get_json("/v1/routing")["nodes"][: len(endpoints.urls)]
    with ThreadPoolExecutor() as executor:
        presence = executor.map(is_present, nodes)
    return list(itertools.compress(range(len(nodes)), presence))


def _fetch_readings(
    client: Client, after: int, through: int, object_name: Optional[str]
) -> list[bytes]:
    path = f"/v1/readings?from={after}&to={through}"
    if object_name:
        path += "&object=" + quote(object_name, safe="")
    return client.get_body(path).splitlines(keepends=True)


def merge_verify_reports(reports: list[dict[str, Any]]) -> dict[str, Any]:
    """Returns the first failed report, or else the last, with all parts' counts."""
    report = next((x for x in reports if x["exit_status"] != 0), reports[-1])
    names = ("reading_count", "resend_count", "event_count")
    return report | {name: sum(x.get(name, 0) for x in reports) for name in names}


def _select_outages(lines: Iterable[bytes]) -> set[bytes]:
    nulls = (line for line in lines if b"null" in line)
    return {x for x in nulls if json.loads(x)["sequence"] in LOST_HOLD_SEQUENCES}


def run_backup(endpoints: Endpoints, directory: Path, check: bool) -> None:
    run_twinwarp(
        "backup",
        f"--url={random.choice(endpoints.urls)}",
        *endpoints.get_credential_options(),
        f"--output={directory}",
        check=check,
        timeout=_COMMAND_TIMEOUT,
    )


def run_verify(
    deployment: Deployment,
    start: int,
    end: int,
    node: int = -1,
    timeout: float = _COMMAND_TIMEOUT,
) -> dict[str, Any]:
    result = run_twinwarp(
        "verify",
        f"--url={deployment.endpoints.urls[node]}",
        *deployment.endpoints.get_credential_options(),
        f"--from={start}",
        f"--at={end}",
        "--json",
        check=False,
        timeout=timeout,
    )
    report = json.loads(result.stdout or "{}")
    return {**report, "exit_status": result.returncode, "stderr": result.stderr[-500:]}
