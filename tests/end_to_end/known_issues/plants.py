"""Small plants and committed requests for the tests of the known issues."""

import json
import time
from typing import Any

from local_cluster import parse_time, wait_until
from support.api_contract import MILLISECOND, SECOND, ApiClient, create_reading

JsonObject = dict[str, Any]


def create_station(name: str, cycle_time: str, **fields: Any) -> JsonObject:
    return {"name": name, "type": "station", "cycle_time": cycle_time, **fields}


def create_buffer(name: str, capacity: int) -> JsonObject:
    return {"name": name, "type": "buffer", "capacity": capacity}


def create_line(*objects: JsonObject, prefix: str = "") -> list[JsonObject]:
    """Links `objects` in series, from the source PREFIXin to the sink PREFIXout."""
    line = [
        {"name": f"{prefix}in", "type": "source"},
        *objects,
        {"name": f"{prefix}out", "type": "sink"},
    ]
    linked = [x | {"next": [successor["name"]]} for x, successor in zip(line, line[1:])]
    return [*linked, line[-1]]


def create_plant(objects: list[JsonObject], *sensor_names: str) -> JsonObject:
    """Each sensor's name is OBJECT.KIND."""
    sensors = [
        {"name": name, "object": name.split(".")[0], "kind": name.split(".")[1]}
        for name in sensor_names
    ]
    return {"format": 1, "objects": objects, "sensors": sensors}


def create_parallel_lines(line_count: int, cycle_time: str = "60s") -> JsonObject:
    lines = (
        create_line(create_station(f"s{index}", cycle_time), prefix=f"{index}-")
        for index in range(line_count)
    )
    return create_plant([entry for line in lines for entry in line])


def commit_request(api: ApiClient, path: str, body: JsonObject) -> int:
    """Posts orders, an inventory or a plant, and returns its time once committed."""
    response = api.send_request("POST", path, body)
    assert response.status == 200, response.body
    time_ns = parse_time(response.json["after" if path == "/v1/plant" else "time"])
    api.cluster.wait_for_commit(time_ns + MILLISECOND)
    return time_ns


def send_last_reading(api: ApiClient, sensor: str, value: float) -> int:
    """Starts a hold of the source `plc`, stores one reading and returns its time."""

    def attempt_write() -> int:
        now = time.time_ns()
        readings = [create_reading(sensor, now + SECOND, value)]
        response = api.post_readings(readings, source="plc", watermark=now)
        return now + SECOND if response.status == 200 else 0

    return wait_until(attempt_write)


def get_start_time(api: ApiClient) -> int:
    return parse_time(api.get_json("/v1/status")["start_time"])


def list_part_ids(api: ApiClient, name: str) -> list[str]:
    state = api.get_json(f"/v1/objects/{name}")["state"]
    return [part["id"] for part in state["parts"]]


def list_departures(api: ApiClient, **query: Any) -> list[JsonObject]:
    response = api.send_request("GET", "/v1/events", types="departed", **query)
    events = map(json.loads, response.body.splitlines())
    return [event for event in events if event["type"] == "departed"]
