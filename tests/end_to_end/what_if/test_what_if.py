"""What-ifs and the rolling forecast on a healthy cluster."""

import csv
import io
import json
import statistics

import pytest

from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until
from support.api_contract import SECOND, ApiClient, check_error
from support.what_if_support import run_scenario, submit_scenario, wait_for_scenario

pytestmark = pytest.mark.idle_cores

LONG_REQUEST = {"horizon": "100h", "replications": 32}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    """Five nodes with the generated plant."""
    return ApiClient(start_module_cluster("--forecast-horizon", "1h"))


def test_stop_of_a_deterministic_line_costs_its_exact_output(line_api):
    wait_until(lambda: line_api.get_json("/v1/summary")["parts"]["shipped"] > 0)
    result = run_scenario(
        line_api,
        horizon="10m",
        sample_interval="1m",
        baseline=True,
        replications=2,
        changes=[{"object": "seal", "after": "2m", "stop_for": "1m"}],
        target={"kpi": "job_count", "at_least": 1900},
    )["result"]
    jobs = result["plant"]["job_count"]
    assert (jobs["mean"], jobs["baseline"]["mean"]) == (1800, 2000)
    assert jobs["difference"] == dict.fromkeys(
        ("mean", "low", "high", "p10", "p50", "p90"), -200
    )
    assert result["series"]["job_count"]["mean"] == [200, 200, 0] + [200] * 7
    assert result["plant"]["bottleneck"]["object"] == "seal"
    assert result["target"]["probability"] == 0
    assert result["target"]["baseline"]["probability"] == 1
    blocked_from = parse_time(result["plant"]["blocked_from"])
    assert blocked_from == parse_time(result["from"]) + 120 * SECOND


def test_every_engine_and_node_gives_the_same_result(api):
    request = {
        "horizon": "1h",
        "at": api.get_json("/v1/commit")["commit_point"],
        "seed": 7,
        "baseline": True,
        "changes": [{"type": "station", "after": "10m", "stop_for": "5m"}],
    }
    expected = run_scenario(api, engine="sequential", **request)
    assert expected["execution"]["sequential_run_count"] == 2
    for workers in (2, 4, 5):
        actual = run_scenario(
            api, workers - 1, engine="time_warp", workers=workers, **request
        )
        assert actual["result"] == expected["result"]
        assert actual["execution"]["worker_count"] == workers
        assert actual["execution"]["rolled_back_count"] > 0
    other = run_scenario(api, **(request | {"seed": 8}))
    assert other["result"]["runs"][0]["digest"] != (
        expected["result"]["runs"][0]["digest"]
    )


def test_interval_is_that_of_the_paired_single_runs(api):
    request = {
        "horizon": "30m",
        "at": api.get_json("/v1/commit")["commit_point"],
        "baseline": True,
        "changes": [{"type": "station", "set": {"cycle_time": "*1.1"}}],
    }
    differences = [
        run_scenario(api, seed=seed, **request)["result"]["plant"]["job_count"][
            "difference"
        ]["mean"]
        for seed in range(10, 14)
    ]
    result = run_scenario(api, seed=10, replications=4, **request)["result"]
    estimate = result["plant"]["job_count"]["difference"]
    # 3.1824 is the 0.975 quantile of Student's t with 3 degrees of freedom.
    half_width = 3.1824 * statistics.stdev(differences) / 2
    assert half_width > 0
    assert estimate["mean"] == pytest.approx(statistics.mean(differences))
    assert estimate["high"] - estimate["mean"] == pytest.approx(half_width, rel=1e-3)


def test_scenario_leaves_the_live_twin_unchanged(api):
    run_scenario(api, horizon="10m", changes=[{"type": "station", "stop_for": "1h"}])
    report = run_twinwarp_json("verify", "--url", api.cluster.url)
    assert report["cluster_digest"] == report["replay_digest"]


def test_partial_result_survives_cancellation(api):
    path = submit_scenario(api, horizon="2h", replications=200)
    partial = wait_until(lambda: api.get_json(path, node=1)["result"])
    cancelled = api.send_request("DELETE", path, node=2).json
    assert cancelled["status"] == "cancelled"
    assert 0 < cancelled["progress"] < 1
    # Replications complete in any order of seeds.
    assert all(run in cancelled["result"]["runs"] for run in partial["runs"])
    assert api.get_json(path, node=3) == cancelled
    export = api.send_request("GET", path + "/csv")
    assert "-partial.csv" in export.headers["Content-Disposition"]
    rows = csv.DictReader(io.StringIO(export.body.decode("utf-8-sig")))
    assert {(row["partial"], int(row["replications"])) for row in rows} == {
        ("true", cancelled["result"]["replication_count"])
    }


def test_list_finds_scenarios_behind_more_than_one_page(api):
    oldest = run_scenario(api, name="Night Shift", horizon="1s")["id"]
    ids = [run_scenario(api, horizon="1s")["id"] for _ in range(3)]
    for _ in range(200):
        api.send_request("DELETE", submit_scenario(api, horizon="1s"))

    page = api.get_json("/v1/scenarios", before=ids[2], limit=2)
    assert [entry["id"] for entry in page["scenarios"]] == [ids[1], ids[0]]
    assert page["truncated"]
    options = ("--url", api.cluster.url, "--list", "--search", "night shift")
    matches = json.loads(run_twinwarp("what-if", *options, "--json").stdout)
    assert [entry["id"] for entry in matches["scenarios"]] == [oldest]
    assert not matches["truncated"]


def test_cancelling_a_finished_scenario_changes_nothing(api):
    scenario = run_scenario(api, horizon="1m")
    path = f"/v1/scenarios/{scenario['id']}"
    assert api.send_request("DELETE", path).json == scenario


def test_full_queue_refuses_one_planner_and_serves_another(api):
    paths = [submit_scenario(api, planner="a", **LONG_REQUEST) for _ in range(64)]
    refusal = api.send_request("POST", "/v1/scenarios", LONG_REQUEST | {"planner": "a"})
    check_error(refusal, 429, "limit_exceeded", 'planner="a"')
    check_error(api.send_request("GET", paths[-1] + "/csv"), 409, "conflict")
    run_scenario(api, planner="b", horizon="10m")
    assert api.get_json(paths[-1])["status"] == "queued"
    for path in reversed(paths):
        assert api.send_request("DELETE", path).json["status"] == "cancelled"


def test_csv_matches_the_json_and_keeps_text_as_text(api, tmp_path):
    name = '=HYPERLINK("x"),\nü'
    path = submit_scenario(api, name=name, horizon="10m", replications=2, baseline=True)
    result = wait_for_scenario(api, path)["result"]
    file = tmp_path / "result.csv"
    options = ("--url", api.cluster.url, "--id", path.split("/")[-1], "--csv", file)
    run_twinwarp("what-if", *options)
    assert file.read_bytes() == api.send_request("GET", path + "/csv").body
    rows = list(csv.DictReader(io.StringIO(file.read_text(encoding="utf-8-sig"))))
    assert {row["scenario"] for row in rows} == {"'" + name}
    assert "partial" not in rows[0]
    assert all(None not in row and None not in row.values() for row in rows)
    area = next(iter(result["areas"]))
    total, *intervals = (x for x in rows if (x["area"], x["kpi"]) == (area, "oee"))
    assert float(total["high"]) == result["areas"][area]["oee"]["high"]
    series = api.get_json(path, area=area)["result"]["series"]
    assert [row["to"] for row in intervals] == series["times"]
    baseline_means = [float(row["baseline_mean"]) for row in intervals]
    assert baseline_means == series["oee"]["baseline"]["mean"]
    bottleneck = next(row for row in rows if row["kpi"] == "bottleneck")
    assert bottleneck["object"] == (result["plant"]["bottleneck"]["object"] or "")


@pytest.mark.parametrize(
    ("fields", "text"),
    [
        ({"horizon": None}, "horizon=null"),
        ({"horizon": "-1h"}, 'horizon="-1h"'),
        ({"horizon": "169h"}, "horizon=169h"),
        ({"horizon": 8}, "horizon=8"),
        ({"horizon": "100h", "replications": 40}, "3200h"),
        ({"replications": 0}, "replications=0"),
        ({"replications": 1.5}, "replications=1.5"),
        ({"seed": -1}, "seed=-1"),
        ({"baseline": "yes"}, 'baseline="yes"'),
        ({"at": "noon"}, "at: "),
        ({"sample_interval": "1s"}, "sample_interval=1s"),
        ({"engine": "fast"}, 'engine="fast"'),
        ({"workers": 3}, "workers=3"),
        ({"name": "x" * 201}, "name has 201 bytes"),
        ({"horizn": "1h"}, '"horizn"'),
        ({"target": {"kpi": "speed", "at_least": 1}}, 'target.kpi="speed"'),
        ({"target": {"kpi": "oee"}}, "at_least or at_most"),
        ({"target": {"kpi": "oee", "area": "x", "at_most": 1}}, 'target.area="x"'),
        ({"precision": 3}, "precision=3"),
        ({"precision": {"kpi": "speed", "half_width": 1}}, 'precision.kpi="speed"'),
        ({"precision": {"kpi": "oee"}}, "precision.half_width"),
        ({"precision": {"kpi": "oee", "half_width": 0}}, "precision.half_width=0"),
        (
            {"precision": {"kpi": "oee", "half_width": 1}, "replications": 4},
            "replications=4",
        ),
        ({"changes": {}}, "changes={}"),
        ({"changes": [{"object": "x", "stop_for": "1m"}]}, 'changes[0].object="x"'),
        ({"changes": [{"object": "weld", "stop_for": "-1m"}]}, 'stop_for="-1m"'),
        ({"changes": [{"object": "weld", "stop_for": "1m", "after": "2h"}]}, "horizon"),
    ],
)
def test_invalid_request_names_the_field_and_stores_nothing(line_api, fields, text):
    before = line_api.get_json("/v1/scenarios")
    response = line_api.send_request(
        "POST", "/v1/scenarios", {"horizon": "1h"} | fields
    )
    check_error(response, 400, "invalid", text)
    assert line_api.get_json("/v1/scenarios") == before


def test_unknown_ids_and_uncommitted_times_are_refused(line_api):
    for method in ("GET", "DELETE"):
        for scenario_id in ("0-0", "%ff"):
            response = line_api.send_request(method, f"/v1/scenarios/{scenario_id}")
            check_error(response, 404, "not_found")
    request = {"horizon": "1h", "at": "2200-01-01T00:00:00Z"}
    response = line_api.send_request("POST", "/v1/scenarios", request)
    check_error(response, 409, "not_committed")
    body = json.dumps({"horizon": "1h", "name": "x" * 70000}).encode()
    check_error(line_api.send_request("POST", "/v1/scenarios", body), 413, "too_large")


@pytest.mark.parametrize("offset_seconds", [120, 1234, 3000])
def test_future_read_equals_an_unchanged_scenario(api, offset_seconds):
    time = api.cluster.get_commit_point() + offset_seconds * SECOND
    summary = api.get_json("/v1/summary", consistency="speculative", at=time, node=1)
    horizon = time - parse_time(summary["commit_point"])
    scenario = run_scenario(api, at=summary["commit_point"], horizon=f"{horizon}ns")
    assert summary["digest"] == scenario["result"]["runs"][0]["digest"]


def test_forecast_is_labeled_and_bounds_future_reads(api):
    forecast = api.get_json("/v1/forecast", node=2)
    assert forecast["commit_point"] == forecast["result"]["from"]
    assert forecast["result"]["plant"]["job_count"]["mean"] > 0
    time = parse_time(forecast["result"]["to"]) + 3600 * SECOND
    response = api.send_request(
        "GET", "/v1/summary", consistency="speculative", at=time
    )
    check_error(response, 400, "invalid", "after the end of the forecast")
