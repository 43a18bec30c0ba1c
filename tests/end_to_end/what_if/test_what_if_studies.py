"""Sensitivity and goal seeking."""

import json
import re
from datetime import datetime, timedelta, timezone

import pytest

from end_to_end.api.test_losses import wait_for_catch_up
from end_to_end.what_if.test_what_if_faults import find_scheduler
from local_cluster import REPOSITORY, run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario, submit_scenario, wait_for_scenario
from twinwarp import ApiError, Client

SHORTER_CYCLE = {"parameter": "cycle_time", "value": "*0.9"}
LONG_RUNS = {"horizon": "168h", "sample_interval": "2h"}
# The shift begins in 3 to 4 hours, so no earlier one overlaps the test.
SHIFT_START = datetime.now(timezone.utc) + timedelta(hours=4)
SHIFT = {
    "start": f"{SHIFT_START:%H}:00",
    "end": f"{SHIFT_START + timedelta(hours=8):%H}:00",
}
STATION_PLANT = {
    "format": 1,
    "calendars": [{"name": "day", "time_zone": "UTC", "shifts": [SHIFT]}],
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {
            "name": "weld",
            "type": "station",
            "cycle_time": "60s",
            "calendar": "day",
            "next": ["out"],
        },
        {"name": "out", "type": "sink"},
    ],
}
OVERTIME = {
    "object": "weld",
    "parameter": "overtime",
    "min": "0s",
    "max": "2h",
    "probability": 0.9,
}


def create_line(station_count, slow_index):
    """One station takes 60 s and the others 50 s."""
    names = [f"s{index}" for index in range(station_count)] + ["out"]
    objects = [{"name": "in", "type": "source", "next": ["s0"]}]
    for index, name in enumerate(names[:-1]):
        seconds = 60 if index == slow_index else 50
        objects.append(
            {
                "name": name,
                "type": "station",
                "cycle_time": f"{seconds}s",
                "initial_parts": 1,
                "next": [names[index + 1]],
            }
        )
    return {"format": 1, "objects": objects + [{"name": "out", "type": "sink"}]}


def test_search_finds_the_overtime_for_510_jobs(start_cluster):
    cluster = start_cluster(plant=STATION_PLANT, node_count=1)
    api, client = ApiClient(cluster), Client(cluster.url)
    target = {"kpi": "job_count", "at_least": 510}
    request = {"shift": "next", "replications": 3, "target": target}
    scenario = run_scenario(api, **request, search=OVERTIME)
    search = scenario["result"]["search"]
    assert (search["value"], search["probability"]) == ("30m", 1)
    assert search["is_confirmed"]
    assert scenario["result"]["plant"]["job_count"]["mean"] == 510
    assert scenario["result"]["runs"][0]["seed"] == scenario["request"]["seed"] + 200
    assert run_scenario(api, **scenario["request"])["result"] == scenario["result"]

    identifier = client.submit_scenario(**request, search=OVERTIME | {"max": "29m"})
    result = client.wait_for_scenario(identifier)
    assert result["search"]["value"] is None
    assert result["plant"]["job_count"]["mean"] == 509
    options = ("--url", cluster.url, "--shift", "next", "--replications", 1)
    options += ("--target", "job_count>=576", "--seek", "weld:cycle_time=10s..70s@1")
    assert "least costly value: 50s, conf" in run_twinwarp("what-if", *options).stdout

    for fields, message in [
        ({"target": None}, "target is missing"),
        ({"baseline": True}, "baseline"),
        ({"sensitivity": SHORTER_CYCLE}, "exclude each other"),
        ({"search": OVERTIME | {"max": "0s"}}, "search.max.*above min"),
        ({"search": OVERTIME | {"max": "99h"}}, "search: set.overtime"),
        ({"search": OVERTIME | {"min": 5}}, "search.min"),
        ({"search": OVERTIME | {"object": 5}}, "search: object"),
        ({"search": OVERTIME | {"probability": 90}}, "search.probability"),
        ({"search": OVERTIME | {"parameter": "calendar"}}, "one of overtime"),
        ({"search": None, "sensitivity": {}}, "sensitivity.parameter"),
        ({"search": None, "sensitivity": SHORTER_CYCLE | {"value": []}}, "cycle_time"),
        ({"search": None, "sensitivity": {"parameter": "count", "value": 1}}, "0 obj"),
    ]:
        with pytest.raises(ApiError, match=message):
            client.submit_scenario(**request | {"search": OVERTIME} | fields)


def test_sensitivity_finds_the_bottleneck_through_a_failover(start_cluster):
    cluster = start_cluster(plant=create_line(40, 33))
    api = ApiClient(cluster)
    request = {"horizon": "10h", "at": cluster.get_commit_point(), "replications": 3}
    scenario = run_scenario(api, **request, sensitivity=SHORTER_CYCLE)
    best, second, *others = scenario["result"]["sensitivity"]
    # 10 h have 600 cycles of 60 s, and 666.7 of 54 s.
    assert best["object"] == "s33"
    assert best["gain"]["mean"] == pytest.approx(66, abs=1)
    assert second["gain"]["mean"] <= 1
    assert [x["replication_count"] for x in others] == [3] * 3 + [2] * 35
    assert [x["may_be_best"] for x in (best, second, *others)] == [True] + [False] * 39
    assert scenario["request"]["sensitivity"] == SHORTER_CYCLE
    table = api.send_request("GET", f"/v1/scenarios/{scenario['id']}/csv").body
    assert b',"s33",\r\n' in table
    path = submit_scenario(api, **scenario["request"] | LONG_RUNS)
    cancelled = api.send_request("DELETE", path).json
    assert (cancelled["status"], cancelled["result"]) == ("cancelled", None)

    # Each gain excludes that of the request's own change.
    options = ("--url", cluster.url, "--horizon", "10h", "--replications", 1)
    options += ("--set", "s33:cycle_time=50s", "--set", "s7:cycle_time=54s")
    report = run_twinwarp("what-if", *options, "--sensitivity", "cycle_time=-3s").stdout
    assert re.search(r"may be best\ns7 +(3[789]|40)\.0 ", report)

    path = submit_scenario(api, **scenario["request"] | {"engine": "time_warp"})

    def get_advanced_study():
        study = api.get_json(path)
        return study["progress"] > 0.3 and study

    assert wait_until(get_advanced_study, timeout=300)["result"] is None
    cluster.kill_node(find_scheduler(cluster))
    assert wait_for_scenario(api, path)["result"] == scenario["result"]


def test_sensitivity_confirms_a_station_with_rare_long_failures(start_cluster):
    stations = {f"s{index}": ("10m", "100m", "5m") for index in range(17)}
    stations["s10"] = ("50s", {"distribution": "exponential", "mean": "40h"}, "8h")
    objects = []
    for name, (cycle_time, mtbf, mttr) in stations.items():
        times = {"cycle_time": cycle_time, "mtbf": mtbf, "mttr": mttr}
        objects += [
            {"name": f"{name}-in", "type": "source", "next": [name]},
            {"name": name, "type": "station", "next": [f"{name}-out"], **times},
            {"name": f"{name}-out", "type": "sink"},
        ]
    cluster = start_cluster(plant={"format": 1, "objects": objects}, node_count=1)
    api = ApiClient(cluster)
    request = {"horizon": "10h", "at": api.get_json("/v1/status")["start_time"]}
    request["sample_interval"] = "10h"

    def compute_job_count(name):
        changes = [{"object": name, "set": {"mttr": "*0.5"}}]
        scenario = run_scenario(api, **request, changes=changes, replications=200)
        return scenario["result"]["plant"]["job_count"]["mean"]

    def study_rare_station(seed):
        sensitivity = {"parameter": "mttr", "value": "*0.5"}
        scenario = run_scenario(api, **request, seed=seed, sensitivity=sensitivity)
        entry = {x["object"]: x for x in scenario["result"]["sensitivity"]}["s10"]
        assert (entry["replication_count"], entry["may_be_best"]) == (30, True)
        return entry

    assert compute_job_count("s10") > compute_job_count("s0") + 5
    assert study_rare_station(0)["is_confirmed"]
    # It gains in none of these 30 replications.
    assert study_rare_station(1000)["gain"]["high"] == 0

    # A change without an effect has no best object.
    options = ("--url", cluster.url, "--horizon=1h", "--replications=2")
    report = run_twinwarp("what-if", *options, "--sensitivity=mttr=*1").stdout
    assert "These runs do not separate 17 objects" in report


def test_bottleneck_has_the_candidates_that_the_data_does_not_separate(start_cluster):
    plant = create_line(4, 2)
    plant["objects"][1]["cycle_time"] = "59s"
    cluster = start_cluster("--initial-downtime", "5h", plant=plant, node_count=1)
    api, end = ApiClient(cluster), wait_for_catch_up(cluster)
    kpis = Client(cluster.url).get_kpis(end - 4 * 3600 * SECOND, end)
    assert kpis["plant"]["bottleneck_candidates"] == ["s2", "s0"]
    assert kpis["areas"]["plant"]["bottleneck_candidates"] == ["s2", "s0"]
    result = run_scenario(api, horizon="8h", replications=2)["result"]
    assert kpis["plant"]["bottleneck"] is None
    expected = {"object": None, "probability": 0, "candidates": ["s2", "s0"]}
    assert result["plant"]["bottleneck"] == expected
    assert set(result["series"]["bottleneck"]["object"]) == {None}

    report = run_twinwarp("what-if", "--url", cluster.url).stdout
    assert "bottleneck: undetermined\nany of these may gain most: s2, s0;" in report
    options = ("--url", cluster.url, "--set", "s0:cycle_time=50s")
    report = run_twinwarp("what-if", *options).stdout
    assert "bottleneck: s2\n" in report and "any of these" not in report


def test_examples(start_cluster):
    plant = json.loads((REPOSITORY / "examples/body-and-paint.json").read_text())
    del plant["calendar"]
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    start_time = api.get_json("/v1/status")["start_time"]

    def run_example(name):
        text = (REPOSITORY / f"examples/what-ifs/{name}.json").read_text()
        return run_scenario(api, at=start_time, **json.loads(text))["result"]

    best = run_example("shorter-cycles")["sensitivity"][0]
    assert best["object"] in ("booth", "framing") and best["gain"]["low"] > 0
    search = run_example("longest-stop")["search"]
    assert search["is_confirmed"] and re.fullmatch(r"\d\dm|1h\d*m?", search["value"])
