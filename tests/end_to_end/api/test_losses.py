"""Which objects cause the starving and blocking of the stations."""

import json
import time

import pytest

from local_cluster import (
    REPOSITORY,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)
from support.api_contract import SECOND, ApiClient
from twinwarp import ApiError, Client


def create_line(third_cycle_time, cycle_time="60s"):
    names = ["in", "s1", "s2", "s3", "s4", "s5", "out"]
    objects = [
        {"name": name, "type": "station", "cycle_time": cycle_time, "next": [after]}
        for name, after in zip(names, names[1:])
    ]
    objects[0] = {"name": "in", "type": "source", "next": ["s1"]}
    objects[3]["cycle_time"] = third_cycle_time
    objects.append({"name": "out", "type": "sink"})
    return {"format": 1, "objects": [x | {"lp": i} for i, x in enumerate(objects)]}


def wait_for_catch_up(cluster):
    now = time.time_ns()
    wait_until(lambda: cluster.get_commit_point() > now, timeout=120)
    return cluster.get_commit_point()


def assert_waits_equal_kpis(client, start, end):
    rows = client.list_station_kpis(start, end)
    losses = client.get_losses(start, end, limit=10000)
    for wait in ("starved", "blocked"):
        shares = sum(x[f"{wait}_share"] for x in rows if x["object"] not in DEVICES)
        expected = pytest.approx(shares * (end - start) / SECOND, abs=len(rows) / 200)
        assert losses[f"{wait}_seconds"] == expected
        assert sum(x[f"{wait}_seconds"] for x in losses["causes"]) == expected


CAR_PLANT = json.loads((REPOSITORY / "examples/body-and-paint.json").read_text())
DEVICES = {x["name"] for x in CAR_PLANT["objects"] if "station" in x}


def test_stop_is_charged_at_each_station_across_an_edit(start_cluster, tmp_path):
    """The line is 200 times as fast as one with 60 s cycles and a stop of 600 s."""
    plant = create_line("300ms", "300ms")
    cluster = start_cluster(plant=plant)
    api, client = ApiClient(cluster), Client(cluster.url)
    start = parse_time(api.get_json("/v1/status")["start_time"]) + 2 * SECOND
    wait_until(lambda: cluster.get_commit_point() > start)
    change = {"changes": [{"object": "s3", "stop_for": "3s"}]}
    stop = parse_time(api.send_request("POST", "/v1/changes", change).json["time"])
    plant["objects"][-1]["x"] = plant["objects"][-1]["y"] = 5
    (tmp_path / "plant.json").write_text(json.dumps(plant))
    run_twinwarp("plant", "apply", tmp_path / "plant.json", "--url", cluster.url)
    end = max(stop + 5 * SECOND, cluster.get_commit_point() + SECOND)
    wait_until(lambda: cluster.get_commit_point() > end)

    for station, wait in {"s1": "blocked", "s2": "blocked", "s5": "starved"}.items():
        (cause, *_) = client.get_losses(start, end, station=station)["causes"]
        assert (cause["object"], cause["down_seconds"]) == ("s3", 3)
        assert cause[f"{wait}_seconds"] == pytest.approx(3, abs=0.01)
    assert_waits_equal_kpis(client, start, end)
    options = ("--url", cluster.url, "--from", start, "--to", end, "--limit", 1)
    losses = run_twinwarp_json("losses", *options)
    assert run_twinwarp("losses", *options).stdout.endswith("%  s3\n")
    assert losses == api.get_json("/v1/losses", **{"from": start}, to=end, limit=1)
    (cause,) = losses["causes"]
    assert cause["starved_seconds"] == pytest.approx(6, abs=0.02)
    assert client.get_losses(end, end)["causes"] == []
    with pytest.raises(ApiError, match="area"):
        client.get_losses(start, end, area="none")


def test_waits_of_a_shift_add_up_to_the_kpis(start_cluster):
    plant = {key: value for key, value in CAR_PLANT.items() if key != "calendar"}
    cluster = start_cluster("--initial-downtime", "9h", plant=plant, node_count=1)
    client, end = Client(cluster.url), wait_for_catch_up(cluster)
    start = end - 8 * 3600 * SECOND
    assert_waits_equal_kpis(client, start, end)
    areas = [client.get_losses(start, end, area=x) for x in ("body", "paint")]
    total = client.get_losses(start, end)["starved_seconds"]
    assert 0 < areas[0]["starved_seconds"] < total
    assert sum(x["starved_seconds"] for x in areas) == pytest.approx(total)
