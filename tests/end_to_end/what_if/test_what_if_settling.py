"""Overall figures and ranks rest on runs whose effect has settled."""

import json

import pytest

import twinwarp
from end_to_end.what_if.test_what_if_unfinished_effects import apply_live_change
from local_cluster import REPOSITORY, run_twinwarp
from support.api_contract import ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

# A stop loses one job a minute, which is missing at the sink 4 h later.
PLANT = {
    "format": 1,
    "objects": [
        {"name": "start", "type": "source", "next": "framing"},
        {"name": "framing", "type": "station", "cycle_time": "60s", "next": "paint"},
        {"name": "paint", "type": "conveyor", "travel_time": "4h", "next": "yard"}
        | {"capacity": 300, "initial_parts": 240},
        {"name": "yard", "type": "buffer", "capacity": 100_000, "next": "sink"},
        {"name": "sink", "type": "sink"},
    ],
}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(
        start_module_cluster("--forecast-horizon=0s", plant=PLANT, node_count=1)
    )


def create_stop(duration, after, name="framing"):
    return [{"object": name, "stop_for": duration, "after": after}]


def create_alternatives(late_start):
    return [
        {"name": "late", "changes": create_stop("30m", late_start)},
        {"name": "early", "changes": create_stop("20m", "10m")},
    ]


def get_cost(totals):
    return -totals["plant"]["job_count"]["difference"]["mean"]


def read_report(api, scenario):
    process = run_twinwarp("what-if", "--url", api.cluster.url, "--id", scenario["id"])
    return " ".join(process.stdout.split())


@pytest.mark.parametrize(
    ("horizon", "late_start", "replication_count"),
    [("8h", "7h", 1), ("8h", "7h", 110), ("2h", "1h", 10)],
)
def test_comparison_continues_until_it_has_settled(
    api, horizon, late_start, replication_count
):
    scenario = run_scenario(
        api,
        horizon=horizon,
        replications=replication_count,
        alternatives=create_alternatives(late_start),
    )
    result = scenario["result"]
    assert result["is_settled"] is True
    assert [
        (entry["rank"], entry["name"], get_cost(entry["extension"]["overall"]))
        for entry in result["alternatives"]
    ] == [(1, "early", 20), (2, "late", 30)]
    assert "still in the plant 0.0 0.0 settled yes yes" in read_report(api, scenario)
    assert run_scenario(api, **scenario["request"])["result"] == result


def test_lasting_changes_are_ranked_once_they_reach_the_sink(api):
    sweep = {"object": "framing", "parameter": "cycle_time", "values": ["70s", "50s"]}
    result = run_scenario(api, horizon="2h", sweep=sweep)["result"]
    assert result["is_settled"] is True
    assert [(x["rank"], x["index"]) for x in result["alternatives"]] == [(1, 1), (2, 0)]


def test_comparison_that_cannot_settle_has_no_rank_and_no_overall(api):
    scenario = run_scenario(
        api, horizon="167h", alternatives=create_alternatives("166h")
    )
    result = scenario["result"]
    assert result["is_settled"] is False
    assert [
        (x["rank"], x["extension"]["overall"], x["pending_job_difference"])
        for x in result["alternatives"]
    ] == [(None, None, -30), (None, None, 0)]
    report = read_report(api, scenario)
    assert "settled no" in report
    assert "rank" not in report and "overall" not in report
    export = api.send_request("GET", f"/v1/scenarios/{scenario['id']}/csv").body
    assert b",beyond," in export and b",overall," not in export
    assert run_scenario(api, **scenario["request"])["result"] == result


def test_alternative_is_judged_from_its_own_changes(api):
    request = {"at": api.cluster.get_commit_point(), "horizon": "10h"}
    request |= {"extension": "0s", "baseline": True}
    alternatives = create_alternatives("9h")

    result = run_scenario(api, alternatives=alternatives, **request)["result"]

    assert [x["is_settled"] for x in result["alternatives"]] == [False, True]
    assert result["is_settled"] is False
    for alternative, is_settled in zip(alternatives, (False, True)):
        single = run_scenario(api, changes=alternative["changes"], **request)["result"]
        assert single["is_settled"] is is_settled


def test_short_extension_reports_the_jobs_that_are_still_inside(api):
    request = {"horizon": "8h", "changes": create_stop("30m", "7h")}
    scenario = run_scenario(api, baseline=True, extension="1h", **request)
    result = scenario["result"]
    assert (result["is_settled"], result["pending_job_difference"]) == (False, -30)
    assert result["extension"]["overall"] is None
    report = read_report(api, scenario)
    assert "not settled; jobs of difference still in the plant: -30.0" in report
    assert "overall" not in report
    with twinwarp.Client(api.cluster.url) as client:
        with pytest.warns(UserWarning, match="pending_job_difference=-30"):
            client.wait_for_scenario(scenario["id"])
    assert run_scenario(api, **request)["result"]["is_settled"] is None


def test_early_stop_settles_within_the_window(api):
    request = {"horizon": "10h", "extension": "0s", "baseline": True}
    result = run_scenario(api, changes=create_stop("20m", "10m"), **request)["result"]
    assert (result["is_settled"], result["pending_job_difference"]) == (True, 0)


def test_overall_cost_in_the_car_plant_is_that_of_a_much_longer_run(start_cluster):
    plant = json.loads((REPOSITORY / "examples/car-plant.json").read_text())
    # The result then does not depend on the time of day.
    plant["calendars"][0].pop("breaks")
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant, node_count=1))
    request = {"changes": create_stop("30m", "1h", "framing-4"), "baseline": True}
    request |= {"at": api.get_json("/v1/status")["start_time"]}
    request |= {"seed": 1, "replications": 6}
    result = run_scenario(api, horizon="8h", **request)["result"]
    expected = run_scenario(api, horizon="96h", extension="0s", **request)["result"]
    assert result["is_settled"] is True
    assert get_cost(result["extension"]["overall"]) == pytest.approx(
        get_cost(expected), rel=0.2
    )


@pytest.mark.parametrize(("cycle_time", "cost"), [("59.5s", 0), ("60s", 55)])
def test_backlog_has_settled_once_it_has_drained_or_lasted(
    start_cluster, cycle_time, cost
):
    objects = [
        {"name": "start", "type": "source", "interval": "60s", "next": "store"},
        {"name": "store", "type": "buffer", "capacity": 100, "next": "framing"},
        {"name": "framing", "type": "station", "cycle_time": cycle_time, "next": "out"},
        {"name": "out", "type": "sink"},
    ]
    plant = {"format": 1, "objects": objects}
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant, node_count=1))
    changes = create_stop("55m", "1h")
    result = run_scenario(api, horizon="2h", baseline=True, changes=changes)["result"]
    assert result["is_settled"] is True
    assert get_cost(result["extension"]["overall"]) == pytest.approx(cost, abs=1)


def create_cycle_time_change(cycle_time, **fields):
    return {"object": "finish", "set": {"cycle_time": cycle_time}, **fields}


def start_changed_line(start_cluster, store_capacity, live_cycle_time):
    objects = [
        {"name": "start", "type": "source", "next": "weld"},
        {"name": "weld", "type": "station", "cycle_time": "60s", "next": "store"},
        {"name": "store", "type": "buffer", "next": "finish"}
        | {"capacity": store_capacity},
        {"name": "finish", "type": "station", "cycle_time": "55s", "next": "out"},
        {"name": "out", "type": "sink"},
    ]
    plant = {"format": 1, "objects": objects}
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant, node_count=1))
    apply_live_change(api, create_cycle_time_change(live_cycle_time))
    return api


def test_return_to_a_live_value_settles_once_its_backlog_has_drained(start_cluster):
    api = start_changed_line(start_cluster, 200, "56s")
    changes = [
        create_cycle_time_change("120s"),
        create_cycle_time_change("56s", after="7h"),
    ]
    request = {"at": "now", "horizon": "8h", "baseline": True, "changes": changes}
    result = run_scenario(api, **request)["result"]
    expected = run_scenario(api, extension="150h", **request)["result"]
    assert result["is_settled"] is True
    assert get_cost(result["extension"]["overall"]) == pytest.approx(
        get_cost(expected["extension"]["overall"]), abs=5
    )


def test_return_to_the_file_value_of_a_changed_station_is_lasting(start_cluster):
    api = start_changed_line(start_cluster, 20, "80s")
    repair = [
        create_cycle_time_change("120s"),
        create_cycle_time_change("55s", after="2h"),
    ]
    alternatives = [
        {"name": "repair", "changes": repair},
        {"name": "adjust", "changes": [create_cycle_time_change("70s")]},
    ]
    scenario = run_scenario(api, at="now", horizon="8h", alternatives=alternatives)
    assert [entry["rank"] for entry in scenario["result"]["alternatives"]] == [1, 2]
