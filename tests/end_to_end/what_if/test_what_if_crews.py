"""Which repairs a crew should do first."""

import csv
import json

import pytest

from local_cluster import REPOSITORY, parse_time, run_twinwarp, run_twinwarp_json
from support.api_contract import ApiClient
from support.what_if_support import run_scenario
from twinwarp import ApiError, Client

PLANT = json.loads((REPOSITORY / "examples/repair-crews.json").read_text())
THREE_REPAIRS = {"type": "station", "set": {"remaining_repair_time": "30m"}}


def test_stations_behind_the_full_rack_come_first(start_cluster):
    objects = [x | {"lp": index} for index, x in enumerate(PLANT["objects"])]
    cluster = start_cluster(plant=PLANT | {"objects": objects})
    api, at = ApiClient(cluster), cluster.get_commit_point()
    path = REPOSITORY / "examples/what-ifs/repair-order.json"
    options = ("--url", cluster.url, "--request", path, "--at", at)
    no_failures = json.dumps({"type": "station", "set": {"mtbf": "none"}})
    result = run_twinwarp_json("what-if", *options, "--change", no_failures)["result"]
    # The line resumes after one repair of 30 minutes, instead of after two.
    jobs = {x["name"]: x["plant"]["job_count"]["mean"] for x in result["alternatives"]}
    assert jobs["weld and grind"] - jobs["press and weld"] == pytest.approx(30, abs=1)
    request = json.loads(path.read_text()) | {"at": at, "replications": 2}
    sequential = run_scenario(api, **request, engine="sequential")["result"]
    assert run_scenario(api, **request, engine="time_warp")["result"] == sequential

    response = api.send_request("POST", "/v1/changes", {"changes": [THREE_REPAIRS]})
    cluster.wait_for_commit(parse_time(response.json["time"]) + 1)
    crew = api.get_json("/v1/objects/mechanics")["state"]
    assert [x["awaits_crew"] for x in crew["repairs"]] == [False, False, True]
    waiting = api.get_json(f"/v1/objects/{crew['repairs'][2]['object']}")["state"]
    assert (waiting["status"], waiting["awaits_crew"]) == ("down", True)
    run_twinwarp("verify", "--url", cluster.url)
    for name, value in (("rack", 1), ("weld", "+1"), ("weld", 1001)):
        change = {"object": name, "set": {"repair_priority": value}}
        with pytest.raises(ApiError, match="repair_priority"):
            Client(cluster.url).submit_scenario("1h", [change])


def test_sensitivity_ranks_the_repair_priorities(start_cluster):
    objects = [{"name": "team", "type": "crew", "count": 1}]
    for name, cycle_time in (("a", "60s"), ("b", "10s"), ("c", "60s")):
        station = {"name": name, "type": "station", "cycle_time": cycle_time}
        objects += [
            {"name": f"{name}-in", "type": "source", "next": [name]},
            station | {"repair_crew": "team", "next": [f"{name}-out"]},
            {"name": f"{name}-out", "type": "sink"},
        ]
    cluster = start_cluster(plant={"format": 1, "objects": objects}, node_count=1)
    result = run_scenario(
        ApiClient(cluster),
        horizon="4h",
        replications=1,
        changes=[THREE_REPAIRS],
        sensitivity={"parameter": "repair_priority", "value": 1},
    )["result"]
    # With b before a, 30 minutes yield 180 jobs instead of 30.
    best = result["sensitivity"][0]
    assert (best["object"], best["gain"]["mean"]) == ("b", pytest.approx(150, abs=2))


def test_spreadsheet_declares_a_crew(tmp_path):
    columns = ["name", "type", "count", "cycle_time", "repair_crew", "next"]
    rows = [
        ["team", "crew", 2],
        ["in", "source", "", "", "", "weld"],
        ["weld", "station", "", "60s", "team", "out"],
        ["out", "sink"],
    ]
    with open(tmp_path / "objects.csv", "w", newline="") as table:
        csv.writer(table).writerows([columns, *rows])
    run_twinwarp("import", tmp_path / "objects.csv", "--output", tmp_path / "p.json")
    team, _, weld, _ = json.loads((tmp_path / "p.json").read_text())["objects"]
    assert (team["count"], weld["repair_crew"]) == (2, "team")
