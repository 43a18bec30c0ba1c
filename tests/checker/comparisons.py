"""N6 to N8: clients whose results the audit compares with equivalent answers."""

import json
import random
from typing import Any, Iterator
from urllib.parse import quote

from checker.record import Record, Recorder
from harness.client import Client
from local_cluster import parse_time, wait_until

TRENDS, PRECISION, INVENTORIES = "N6 trends", "N7 precision", "N8 inventories"
_MAX_TREND_POINT_COUNT = 200


def add_comparison(
    recorder: Recorder, check: str, subject: str, expected: Any, actual: Any
) -> None:
    note = {"subject": subject, "expected": expected, "actual": actual}
    recorder.add_note(check, note)


def check_comparisons(record: Record, check: str) -> Iterator[str]:
    for note in record.get_notes(check):
        if note["actual"] != note["expected"]:
            yield "{subject} has {actual}, expected {expected}".format(**note)


def _aggregate_values(values: list[Any]) -> list[Any]:
    numbers = [float(x) for x in values if not isinstance(x, str)]
    extremes = [min(numbers, default=None), max(numbers, default=None)]
    return [len(values), *extremes, values[-1] if values else None]


def compare_trends(
    client: Client, recorder: Recorder, sensors: list[str], earliest_time: int
) -> None:
    """Requires: each of `sensors` is in every revision of the plant."""
    generator = random.Random(earliest_time)
    end_time = client.get_commit_point()
    for sensor in (quote(name, safe="") for name in sensors):
        start, end = sorted(generator.sample(range(earliest_time, end_time), 2))
        step = (end - start) // generator.randint(1, _MAX_TREND_POINT_COUNT) + 1
        groups: list[list[Any]] = [[] for _ in range(start, end, step)]
        interval = f"from={start}&to={end}"
        export = client.get_body(f"/v1/readings?{interval}&sensor={sensor}")
        for reading in map(json.loads, export.splitlines()):
            if reading["value"] is not None:
                index = (parse_time(reading["time"]) - start - 1) // step
                groups[index].append(reading["value"])
        client.select_next_node()
        path = f"/v1/sensors/{sensor}/trend?{interval}&step={step}ns"
        points = client.get_json(path)["points"]
        actual = [[x[key] for key in ("count", "min", "max", "last")] for x in points]
        expected = list(map(_aggregate_values, groups))
        add_comparison(recorder, TRENDS, path, expected, actual)


class PrecisionPlanner:
    """Submits what-ifs with `precision`, and later repeats them without it."""

    def __init__(self, client: Client, generator: random.Random, station: str) -> None:
        self._client = client
        self._generator = generator
        self._station = station
        self._scenario_ids: list[str] = []

    def submit_scenario(self) -> None:
        half_width = self._generator.choice([0.3, 1, 3])
        request = {
            "horizon": "10m",
            "seed": self._generator.randrange(10**6),
            "replications": 12,
            "precision": {"kpi": "job_count", "half_width": half_width},
            "changes": [{"object": self._station, "stop_for": "5m"}],
        }
        self._client.select_next_node()
        reply = self._client.send_request("POST", "/v1/scenarios", request)
        if reply.status == 202:
            self._scenario_ids.append(reply.json["id"])
        elif reply.is_decided:
            raise RuntimeError(f"POST /v1/scenarios: {reply.status} {reply.body!r}")

    def compare_results(self, recorder: Recorder) -> None:
        for scenario_id in self._scenario_ids:
            scenario = self._wait_for_scenario(scenario_id)
            request, result = scenario["request"], scenario["result"]
            del request["precision"]
            request["replications"] = result["replication_count"]
            reply = self._client.send_until_decided("POST", "/v1/scenarios", request)
            expected = self._wait_for_scenario(reply.json["id"])["result"]
            keys = expected.keys() | result.keys()
            differences = sorted(x for x in keys if expected.get(x) != result.get(x))
            subject = f"the difference of scenario={scenario_id} from its repetition"
            add_comparison(recorder, PRECISION, subject, [], differences)

    def _wait_for_scenario(self, scenario_id: str) -> Any:
        def read_ended_scenario() -> Any:
            scenario = self._client.get_json(f"/v1/scenarios/{scenario_id}")
            return scenario["status"] not in ("queued", "running") and scenario

        return wait_until(read_ended_scenario, 600)


class InventoryWriter:
    """Fills buffers with new bodies, and with one of the previous inventory."""

    def __init__(
        self, client: Client, generator: random.Random, candidates: set[str]
    ) -> None:
        self._client = client
        self._generator = generator
        self.capacities: dict[str, int] = {
            entry["name"]: entry["capacity"]
            for entry in client.get_json("/v1/plant")["objects"]
            if entry["name"] in candidates
            and entry["type"] == "buffer"
            and entry["capacity"] > 1
        }
        self._body_count = 0
        # The time, the object and the IDs of each acknowledged request.
        self._requests: list[tuple[int, str, list[str]]] = []

    def submit_inventory(self) -> None:
        if not self.capacities:
            return
        name, capacity = self._generator.choice(list(self.capacities.items()))
        first = max(self._body_count - 1, 0)
        self._body_count = first + self._generator.randint(2, capacity)
        ids = [f"BODY{number}" for number in range(first, self._body_count)]
        self._client.select_next_node()
        body = {"objects": {name: ids}}
        reply = self._client.send_request("POST", "/v1/inventory", body)
        if reply.status == 200:
            self._requests.append((parse_time(reply.json["time"]), name, ids))
        elif b"exceeds capacity" in reply.body:
            # An edit of the plant has lowered it.
            del self.capacities[name]
        elif reply.is_decided and reply.status not in (409, 422):
            raise RuntimeError(f"POST /v1/inventory: {reply.status} {reply.body!r}")

    def compare_contents(self, recorder: Recorder) -> None:
        for time, name, ids in self._requests:
            self._client.wait_for_commit(time)
            self._client.select_next_node()
            path = f"/v1/objects/{quote(name, safe='')}?at={time}"
            state = self._client.get_json(path)["state"]
            if state["parameters"]["capacity"] < len(ids):
                continue
            # Another body may enter a free slot at once.
            actual = [part["id"] for part in state["parts"][: len(ids)]]
            add_comparison(recorder, INVENTORIES, path, ids, actual)
