"""Open bugs of edits, corrections and queries."""

import json
import time

from end_to_end.known_issues.plants import (
    commit_request,
    create_buffer,
    create_line,
    create_plant,
    create_station,
    get_start_time,
    list_part_ids,
)
from local_cluster import parse_time, run_twinwarp
from support.api_contract import MILLISECOND, SECOND
from support.known_issues import (
    check_promise,
    expected_failure,
    timing_dependent_failure,
)


# Known issue: A second exchange of the same two names is ignored.
@expected_failure
def test_names_can_be_exchanged_twice(start_api):
    def create_revision(first, second, is_renamed):
        conveyor = {"type": "conveyor", "capacity": 1, "travel_time": "1h"}
        exchanged = [
            conveyor | {"name": name} | ({"renamed_from": other} if is_renamed else {})
            for name, other in ((first, second), (second, first))
        ]
        return create_plant(create_line(conveyor | {"name": "entry"}, *exchanged))

    api = start_api(create_revision("a", "b", False))
    commit_request(api, "/v1/inventory", {"objects": {"a": ["ONE"], "b": ["TWO"]}})
    commit_request(api, "/v1/plant", create_revision("b", "a", True))
    assert list_part_ids(api, "b") == ["ONE"]
    response = api.send_request("POST", "/v1/plant", create_revision("b", "a", False))
    assert response.status == 200, response.body

    commit_request(api, "/v1/plant", create_revision("a", "b", True))

    part_ids = list_part_ids(api, "a")
    check_promise(part_ids == ["ONE"], part_ids)


def list_departures(api, **query):
    response = api.send_request("GET", "/v1/events", types="departed", **query)
    events = map(json.loads, response.body.splitlines())
    return [event for event in events if event["type"] == "departed"]


# Known issue: Beyond 16 areas in a loop, an area counts a body at each exit.
@expected_failure
def test_each_of_20_looped_areas_counts_a_body_once(start_api):
    names = [f"booth-{index}" for index in range(20)]
    split = {"next": names, "routing": "percentage", "shares": dict.fromkeys(names, 1)}
    inspection = {"type": "inspection", "rework_rate": 0.8, "rework": "repair"}
    objects = [
        {"name": "in", "type": "source", "interval": "1s", "next": ["queue"]},
        create_buffer("queue", 500) | split,
        *(create_station(name, "5ms", area=name, next=["check"]) for name in names),
        create_station("check", "5ms", next=["out"]) | inspection,
        create_buffer("repair", 500) | {"next": ["queue"]},
        {"name": "out", "type": "sink"},
    ]
    api = start_api(create_plant(objects), "--initial-downtime=5m", "--seed=1")
    start = get_start_time(api)
    interval = {"from_": start, "to": start + 200 * SECOND + 900 * MILLISECOND}
    api.cluster.wait_for_commit(interval["to"])

    areas = api.get_json("/v1/kpis", **interval)["areas"]

    exits = {(x["object"], x["part"]) for x in list_departures(api, **interval)}
    for name in names:
        body_count = sum(object_name == name for object_name, _ in exits)
        job_count = areas[name]["job_count"]
        assert 0 < body_count <= job_count
        check_promise(job_count == body_count, f"{name=} {job_count=} {body_count=}")


# Known issue: A shipped body with a generated ID keeps its first trace if it returns.
@expected_failure
def test_trace_of_a_readopted_body_has_its_last_stay(start_api):
    belt = {"name": "belt", "type": "conveyor", "capacity": 9, "travel_time": "200ms"}
    line = create_line(create_station("weld", "500ms"), belt)
    api = start_api(create_plant(line), "--initial-downtime=10s")
    move = {"changes": [{"part": "P0-1", "move_to": "belt"}]}
    move_time = commit_request(api, "/v1/changes", move)
    api.cluster.wait_for_commit(move_time + SECOND)

    trace = api.get_json("/v1/parts/P0-1")

    assert not trace["present"]
    check_promise(parse_time(trace["last_seen"]) >= move_time, trace)


# Known issue: `twinwarp change` can report a rejected move as committed.
@expected_failure
def test_change_fails_if_one_of_two_moves_is_rejected(start_api, tmp_path):
    weld, paint = (create_station(name, "100h") for name in ("weld", "paint"))
    api = start_api(create_plant(create_line(weld, create_buffer("store", 2), paint)))
    contents = {"weld": ["A"], "store": ["D"], "paint": ["C"]}
    commit_request(api, "/v1/inventory", {"objects": contents})
    path = tmp_path / "changes.json"
    path.write_text(json.dumps([{"part": x, "move_to": "store"} for x in "AB"]))

    result = run_twinwarp("change", path, "--url", api.cluster.url, check=False)

    check_promise(result.returncode != 0, result.stdout)


# Known issue: During a long hold, a speculative read can lack parts from other LPs.
@timing_dependent_failure
def test_speculative_read_has_the_parts_of_other_lps(start_api):
    line = [x | {"lp": 0} for x in create_line(create_station("weld", "100ms"))]
    line[-1]["lp"] = 1
    # This line reaches the limit of uncommitted events within seconds.
    fast_line = create_line(create_station("glue", "400us"), prefix="fast-")
    api = start_api(create_plant(line + [x | {"lp": 2} for x in fast_line]))
    api.post_readings([], source="gateway", watermark=time.time_ns())
    reads = []
    for _ in range(18):
        time.sleep(0.5)
        reads.append(api.get_json("/v1/objects/out", consistency="speculative"))
    api.cluster.wait_for_commit(max(parse_time(read["time"]) for read in reads))

    for read in reads:
        expected = api.get_json("/v1/objects/out", at=read["time"])["state"]
        missing_count = expected["departed_count"] - read["state"]["departed_count"]
        check_promise(missing_count <= 2, f"{missing_count=}")
