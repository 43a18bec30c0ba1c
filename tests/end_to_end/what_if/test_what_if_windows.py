"""What-ifs with windows, extensions, percentiles, alternatives and watched bodies."""

import csv
import io
import json
import statistics
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

import twinwarp
from local_cluster import REPOSITORY, parse_time, run_twinwarp, wait_until
from support.api_contract import LINE_PLANT, SECOND, ApiClient, check_error
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

# Its offset is no whole hour, and never changes.
ZONE = ZoneInfo("Asia/Kolkata")
JOBS_PER_MINUTE = 200
STOP = {"object": "seal", "stop_for": "1m"}


@pytest.fixture(scope="module")
def shift_start():
    return datetime.now(ZONE).replace(second=0, microsecond=0) + timedelta(minutes=80)


@pytest.fixture(scope="module")
def api(start_module_cluster, shift_start):
    """The deterministic line, whose shift `early` lasts 10 minutes."""
    start, end = (f"{shift_start + timedelta(minutes=x):%H:%M}" for x in (0, 10))
    shifts = [{"name": "early", "start": start, "end": end}]
    shifts.append({"name": "rest", "start": end, "end": start})
    calendar = {"name": "all", "time_zone": ZONE.key, "shifts": shifts}
    plant = LINE_PLANT | {"calendars": [calendar], "calendar": "all"}
    cluster = start_module_cluster("--forecast-horizon=0s", plant=plant)
    wait_until(lambda: cluster.get_json("/v1/summary")["parts"]["shipped"] > 3)
    return ApiClient(cluster)


@pytest.fixture(scope="module")
def example_api(start_module_cluster):
    plant = json.loads((REPOSITORY / "examples/body-and-paint.json").read_text())
    del plant["calendar"]
    return ApiClient(start_module_cluster(plant=plant, node_count=1))


def get_jobs(totals):
    return totals["plant"]["job_count"]


def run_command(api, *options):
    """Returns the output with single spaces."""
    output = run_twinwarp("what-if", "--url", api.cluster.url, *options).stdout
    return " ".join(output.split())


@pytest.mark.parametrize("period", ["window", "dates", "early", "next"])
def test_window_and_change_use_the_plants_time_zone(api, shift_start, period):
    start, stop, end = (shift_start + timedelta(minutes=x) for x in (0, 2, 10))
    fields = {
        "window": {"window": {"from": f"{start:%H:%M}", "to": f"{end:%H:%M}"}},
        "dates": {"window": {"from": f"{start:%F %H:%M}", "to": end.isoformat()}},
    }.get(period, {"shift": period})
    scenario = run_scenario(
        api,
        **fields,
        baseline=True,
        changes=[STOP | {"at": f"{stop:%H:%M}"}, {"object": "weld", "stop_for": "1h"}],
        target={"kpi": "job_count", "at_least": 1900},
    )
    result = scenario["result"]
    assert parse_time(result["from"]) == start.timestamp() * SECOND
    assert parse_time(result["to"]) == end.timestamp() * SECOND
    assert result["series"]["job_count"]["mean"] == [200, 200, 0] + [200] * 7
    assert get_jobs(result)["difference"]["mean"] == -JOBS_PER_MINUTE
    # `weld` is active longest only if the time before the window counts.
    assert result["plant"]["bottleneck"]["object"] == "seal"
    assert result["target"]["probability"] == 0
    assert result["target"]["baseline"]["probability"] == 1
    request = scenario["request"] | {"engine": "time_warp"}
    assert run_scenario(api, node=1, **request)["result"] == result


def test_window_in_progress_counts_the_committed_jobs(api):
    fork_time = api.cluster.get_commit_point()
    start_time = fork_time - SECOND
    window = {"from": start_time, "to": start_time + 180 * SECOND}
    changes = [{"object": "seal", "stop_for": "1h"}]
    result = run_scenario(api, at=fork_time, window=window, changes=changes)["result"]
    history = api.get_json("/v1/kpis", **{"from": start_time, "to": fork_time})
    assert get_jobs(result)["mean"] == history["plant"]["job_count"] > 0
    result = run_scenario(api, at=fork_time, window=window)["result"]
    assert get_jobs(result)["mean"] == 3 * JOBS_PER_MINUTE


def test_cost_of_a_late_stop_is_reported_beyond_the_window(example_api):
    changes = [{"object": "framing", "stop_for": "30m", "after": "7h"}]
    request = {"at": example_api.cluster.get_commit_point(), "changes": changes}
    request |= {"horizon": "8h", "replications": 10, "baseline": True}
    result = run_scenario(example_api, **request)["result"]
    extension = result["extension"]
    assert get_jobs(result)["difference"]["low"] > -1
    assert get_jobs(extension["beyond"])["difference"]["high"] < -10

    short = run_scenario(example_api, **request, extension="0s")["result"]
    assert "extension" not in short
    for field in ("to", "plant", "areas", "series"):
        assert short[field] == result[field]
    horizon = parse_time(extension["to"]) - request["at"]
    request |= {"horizon": f"{horizon}ns", "extension": "0s"}
    long = run_scenario(example_api, **request)["result"]
    assert extension["overall"]["plant"].items() <= long["plant"].items()
    longest = run_scenario(example_api, **request | {"horizon": "16h"})["result"]
    assert get_jobs(long)["difference"]["mean"] == pytest.approx(
        get_jobs(longest)["difference"]["mean"], rel=0.2
    )


@pytest.mark.parametrize(
    ("fields", "extension"),
    [
        ({"changes": [STOP | {"stop_for": "5h"}]}, "4h51m"),
        ({"changes": [STOP | {"after": "9m30s"}]}, "1m"),
        ({"changes": [STOP]}, None),
        ({"changes": [STOP | {"stop_for": "5h"}], "baseline": False}, None),
    ],
)
def test_default_extension_follows_a_late_stop_with_a_baseline(api, fields, extension):
    scenario = run_scenario(api, **{"horizon": "10m", "baseline": True} | fields)
    assert scenario["request"].get("extension") == extension


def test_percentiles_are_those_of_the_single_runs(example_api):
    request = {"horizon": "8h", "at": example_api.cluster.get_commit_point()}
    counts = [
        get_jobs(run_scenario(example_api, seed=seed, **request)["result"])["mean"]
        for seed in range(12)
    ]
    scenario = run_scenario(example_api, seed=0, replications=12, **request)
    jobs = get_jobs(scenario["result"])
    expected = statistics.quantiles(counts, n=10)[::4]
    assert [jobs["p10"], jobs["p50"], jobs["p90"]] == pytest.approx(expected)
    assert jobs["p10"] < jobs["low"]
    text = "job_count {p10:.0f} / {p50:.0f} / {p90:.0f} {mean:.1f}".format(**jobs)
    assert text in run_command(example_api, "--id", scenario["id"])


def test_forecast_is_the_result_of_its_whole_ensemble(example_api):
    def get_ensemble_result():
        result = example_api.cluster.get_json("/v1/forecast")["result"]
        return result["replication_count"] > 1 and result

    result = wait_until(get_ensemble_result, timeout=120)
    assert get_jobs(result)["p10"] < get_jobs(result)["p90"]
    request = {"at": result["from"], "replications": result["replication_count"]}
    assert run_scenario(example_api, horizon="8h", **request)["result"] == result


def test_alternatives_equal_separate_what_ifs_and_are_ranked(example_api):
    request = {"horizon": "4h", "at": example_api.cluster.get_commit_point()}
    request |= {"replications": 5, "baseline": True, "extension": "100h"}
    common = [{"object": "body-store", "set": {"capacity": "+5"}}, {"watch": "P0-90"}]
    change_lists = [[{"object": "booth", "stop_for": x}] for x in ("2h", "3h")] + [[]]
    alternatives = [{"changes": changes} for changes in change_lists]
    scenario = run_scenario(
        example_api, changes=common, alternatives=alternatives, **request
    )
    path = f"/v1/scenarios/{scenario['id']}"
    ranking = example_api.get_json(path, area="paint")["result"]["alternatives"]
    assert [(x["rank"], x["index"]) for x in ranking] == [(1, 2), (2, 0), (3, 1)]
    export = example_api.send_request("GET", path + "/csv").body.decode("utf-8-sig")
    exported_medians = {
        row["alternative"]: float(row["p50"])
        for row in csv.DictReader(io.StringIO(export))
        if (row["area"], row["period"], row["kpi"]) == ("", "overall", "job_count")
    }
    best_mean = get_jobs(ranking[0]["extension"]["overall"])["mean"]
    for entry in ranking:
        changes = common + change_lists[entry["index"]]
        expected = run_scenario(example_api, changes=changes, **request)["result"]
        assert entry["plant"].items() <= expected["plant"].items()
        assert entry["areas"]["paint"].items() <= expected["areas"]["paint"].items()
        assert entry["departures"] == expected["departures"]
        jobs = get_jobs(expected["extension"]["overall"])
        assert exported_medians[entry["name"]] == jobs["p50"]
        difference = entry["difference_from_best"]["mean"]
        assert difference == pytest.approx(jobs["mean"] - best_mean)
    repeated = run_scenario(example_api, **scenario["request"])
    assert repeated["result"] == scenario["result"]


def test_command_compares_side_by_side(api, shift_start):
    sweep = ("--horizon=1m", "--sweep", "seal:cycle_time=600ms,200ms,400ms")
    assert "cycle_time 200ms cycle_time 400ms cycle_time 600ms rank by job_count 1" in (
        run_command(api, *sweep)
    )
    assert "200ms cycle_time 400ms cycle_time 600ms rank by lead_time_seconds" in (
        run_command(api, *sweep, "--rank-by=lead_time_seconds")
    )
    before, start, end = (
        f"{shift_start + timedelta(minutes=x):%H:%M}" for x in (-1, 0, 10)
    )
    sweep = (f"--window={start}-{end}", f"--sweep=seal:stop_for=3m@{start},{before}")
    assert "jobs against baseline -400.0 -600.0" in run_command(api, *sweep)
    output = run_command(
        *(api, "--shift=Early", "--alternative=long", f"--stop=seal=12m@{start}"),
        *("--alternative=short", "--stop=seal=11m@start+0s"),
    )
    assert f"from {shift_start.isoformat()} to" in output
    assert "short long rank by overall job_count 1 2" in output
    assert "-2000.0 -2000.0 beyond -200.0 -400.0 overall -2200.0 -2400.0" in output


def test_python_client_takes_a_window_and_alternatives(api, shift_start):
    with twinwarp.Client(api.cluster.url) as client:
        scenario_id = client.submit_scenario(
            window=(f"{shift_start:%H:%M}", shift_start + timedelta(minutes=5)),
            alternatives={"stop": [STOP | {"at": shift_start}], "none": []},
        )
        ranking = client.wait_for_scenario(scenario_id)["alternatives"]
    means = [(entry["name"], get_jobs(entry)["mean"]) for entry in ranking]
    assert means == [("none", 1000), ("stop", 800)]


def test_unknown_shipped_and_future_bodies_get_different_answers(api):
    state = api.get_json("/v1/objects/seal")
    present_id = state["state"]["parts"][0]["id"]
    future_id = f"P0-{int(present_id[3:]) + 100}"
    answers = {
        present_id: ("in_plant", 1, "leaves at"),
        future_id: ("not_started", 1, "has not started yet, and leaves at"),
        "P0-999999999": ("not_started", 0, "has not started yet, and leaves in no run"),
        "P0-0": ("left", 0, "has already left the plant"),
        "P99-0": ("unknown", 0, "is unknown"),
        "VIN1": ("unknown", 0, "is unknown"),
    }
    changes = [{"watch": part_id} for part_id in answers]
    scenario = run_scenario(api, at=state["time"], horizon="1m", changes=changes)
    departures = {entry["id"]: entry for entry in scenario["result"]["departures"]}
    output = run_command(api, "--id", scenario["id"])
    for part_id, (status, probability, text) in answers.items():
        assert departures[part_id]["status"] == status
        assert departures[part_id]["probability"] == probability
        assert f"{part_id} {text}" in output


def test_identified_body_that_has_shipped_gets_its_departure(start_cluster):
    reader = {"name": "in.body", "object": "in", "kind": "body_id"}
    plant = LINE_PLANT | {"sensors": [reader]}
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    time = api.cluster.get_commit_point() + 5 * SECOND
    readings = [{"sensor": "in.body", "time": time, "value": "VIN1"}]
    response = api.send_request("POST", "/v1/readings", {"readings": readings})
    assert response.json["accepted"] == 1
    expected = wait_until(
        lambda: api.send_request("GET", "/v1/parts/VIN1").json.get("departure")
    )
    result = run_scenario(api, horizon="1m", changes=[{"watch": "VIN1"}])["result"]
    [departure] = result["departures"]
    assert departure["status"] == "left"
    assert (departure["fate"], departure["left_at"]) == ("shipped", expected["time"])


HOUR = {"horizon": "1h"}
SWEEP = {"object": "queue", "parameter": "capacity", "values": [1, 2]}


@pytest.mark.parametrize(
    ("request_fields", "text"),
    [
        ({}, "horizon is missing"),
        (HOUR | {"shift": "next"}, "exclude each other"),
        ({"shift": "late"}, "one of current, early, next, rest"),
        ({"shift": "current"}, "+05:30, where the history"),
        ({"window": {"from": "06:00"}}, "window.to=null"),
        ({"window": {"from": "0600", "to": "14:00"}}, 'window.from="0600"'),
        ({"window": {"from": "06:00", "to": "2001-01-01T14:00"}}, "window: to=2001"),
        ({"window": {"from": "06:00", "to": "2100-01-01T14:00"}}, "168h"),
        (HOUR | {"extension": "168h"}, "extension=168h"),
        (HOUR | {"changes": [STOP | {"at": "25:00"}]}, 'changes[0].at="25:00"'),
        (HOUR | {"changes": [STOP | {"at": "2001-01-01 06:00"}]}, "must be from"),
        (HOUR | {"changes": [STOP | {"at": "6:00", "after": "1m"}]}, "excludes after"),
        (HOUR | {"alternatives": [{}]}, "2 to 16"),
        (HOUR | {"alternatives": [{"name": "a"}] * 2}, '[1].name="a": must be unique'),
        (HOUR | {"sweep": SWEEP | {"values": [2, 2]}}, "must be unique"),
        (HOUR | {"alternatives": [{}, 1]}, "alternatives[1]=1"),
        (HOUR | {"alternatives": [{}, {"changes": [1]}]}, "alternatives[1].changes[0]"),
        (HOUR | {"alternatives": [{}, {"changes": [{"watch": "A"}]}]}, "watch belongs"),
        (HOUR | {"alternatives": [{}] * 16, "replications": 200}, "3400 runs"),
        (HOUR | {"alternatives": [{}, {}], "sweep": SWEEP}, "exclude each other"),
        (HOUR | {"sweep": SWEEP | {"values": [1, "x"]}}, 'set.capacity="x"'),
        (HOUR | {"sweep": SWEEP | {"set": 1}}, "sweep.set=1"),
        (HOUR | {"sweep": SWEEP, "baseline": False}, "baseline=false"),
        (HOUR | {"sweep": SWEEP, "rank_by": "speed"}, 'rank_by="speed"'),
        (HOUR | {"rank_by": "oee"}, "requires alternatives"),
    ],
)
def test_invalid_question_names_its_cause(api, request_fields, text):
    response = api.send_request("POST", "/v1/scenarios", request_fields)
    check_error(response, 400, "invalid", text)
