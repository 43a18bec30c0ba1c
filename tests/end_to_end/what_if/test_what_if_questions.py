"""The planners' questions in examples/what-ifs, through the API and the CLI."""

import json
import re

import pytest

from local_cluster import REPOSITORY, parse_time, run_twinwarp, run_twinwarp_json
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

EXAMPLES = REPOSITORY / "examples/what-ifs"
MINUTE = 60 * SECOND


@pytest.fixture(scope="module")
def api(start_module_cluster):
    plant = json.loads((REPOSITORY / "examples/body-and-paint.json").read_text())
    # Without breaks in the baseline, the time of day hardly matters.
    del plant["calendar"]
    return ApiClient(start_module_cluster(plant=plant, node_count=1))


@pytest.fixture(scope="module")
def start_time(api):
    return api.get_json("/v1/status")["start_time"]


@pytest.fixture(scope="module")
def run_example(api, start_time):
    """Returns the result of an example, on which the API and the CLI agree."""

    def run_through_both_interfaces(name):
        path = EXAMPLES / f"{name}.json"
        request = json.loads(path.read_text())
        result = run_scenario(api, at=start_time, **request)["result"]
        options = ("--url", api.cluster.url, "--request", path, "--at", start_time)
        assert run_twinwarp_json("what-if", *options)["result"] == result
        return result

    return run_through_both_interfaces


def get_difference(result, kpi):
    return result["plant"][kpi]["difference"]


def get_onset_minutes(result, area, field):
    return (
        parse_time(result["areas"][area][field]) - parse_time(result["from"])
    ) / MINUTE


def test_next_shift_meets_its_target_with_some_probability(run_example):
    result = run_example("next-shift")
    shipped_counts = [run["parts"]["shipped"] for run in result["runs"]]
    jobs, target = result["plant"]["job_count"], result["target"]
    assert len(set(shipped_counts)) > 5
    assert 400 < jobs["low"] < jobs["mean"] < jobs["high"] < 8 * 3600 / 55
    assert 0.5 < target["low"] < target["probability"] <= target["high"]


def test_paint_starves_after_the_store_has_emptied(run_example):
    result = run_example("framing-stops")
    store = get_onset_minutes(result, "store", "starved_from")
    assert store < get_onset_minutes(result, "paint", "starved_from") <= 60
    assert get_difference(result, "job_count")["high"] < -10


def test_body_shop_blocks_after_the_store_has_filled(run_example):
    result = run_example("oven-down")
    assert 10 <= get_onset_minutes(result, "body", "blocked_from") <= 45


def test_maintenance_at_the_end_of_the_shift_costs_less(run_example):
    early = get_difference(run_example("maintenance-early"), "job_count")
    late = get_difference(run_example("maintenance-late"), "job_count")
    assert early["high"] < late["low"] < late["high"] < 0


def test_overall_costs_of_maintenance_are_those_of_a_week(api, start_time, run_example):
    def list_costs(result):
        return [
            get_difference(entry["extension"]["overall"], "job_count")["mean"]
            for entry in sorted(result["alternatives"], key=lambda x: x["index"])
        ]

    request = json.loads((EXAMPLES / "maintenance-windows.json").read_text())
    week = run_scenario(api, at=start_time, extension="160h", **request)["result"]
    costs = list_costs(run_example("maintenance-windows"))
    assert costs == pytest.approx(list_costs(week), abs=5)
    assert max(costs) < -10


def test_later_breaks_apply_to_paint_alone(run_example):
    areas = run_example("staggered-breaks")["areas"]
    assert areas["paint"]["off_shift_share"]["mean"] == pytest.approx(1 / 16)
    assert areas["body"]["off_shift_share"]["mean"] == 0


def test_overtime_adds_jobs(api, start_time, run_example):
    overtime = run_example("overtime")["plant"]["job_count"]
    request = json.loads((EXAMPLES / "overtime.json").read_text())
    for change in request["changes"]:
        del change["set"]["overtime"]
    regular = run_scenario(api, at=start_time, **request)["result"]["plant"]
    assert overtime["low"] > regular["job_count"]["high"]


def test_larger_color_batches_need_less_setup(run_example):
    assert get_difference(run_example("color-batches"), "setup_share")["high"] < 0


def test_doubled_rework_lowers_the_yield_by_its_rate(run_example):
    difference = get_difference(run_example("rework-doubles"), "first_pass_yield")
    assert difference["mean"] == pytest.approx(-0.08, abs=0.02)


@pytest.mark.parametrize("name", ["fewer-agvs", "fewer-skids"])
def test_fewer_vehicles_block_the_body_shop(run_example, name):
    result = run_example(name)
    assert get_difference(result, "job_count")["high"] < -30
    assert result["areas"]["body"]["blocked_share"]["difference"]["low"] > 0.05


def test_faster_framing_gains_more_than_a_larger_store(run_example):
    store = get_difference(run_example("larger-store"), "job_count")
    framing = get_difference(run_example("faster-framing"), "job_count")
    assert framing["mean"] > store["mean"]
    assert abs(store["mean"]) < 1


def test_watched_body_leaves_after_its_lead_time(run_example):
    result = run_example("model-mix")
    (departure,) = result["departures"]
    assert departure["id"] == "P0-3"
    for estimate in departure, departure["baseline"]:
        delay = parse_time(estimate["time"]["mean"]) - parse_time(result["from"])
        assert 70 * MINUTE < delay < 150 * MINUTE
        assert estimate["object"] == "assembly-hall"


def test_options_build_the_request_and_the_report_is_text(api):
    output = run_twinwarp(
        *("what-if", "--url", api.cluster.url, "--horizon", "4h", "--baseline"),
        *("--stop", "framing=1h@10m", "--set", "agvs:count=-1", "--watch", "P0-3"),
        *("--set", 'floors:variant_mix={"suv":1}', "--set", "skids:count=75"),
        *("--target", "paint:oee>=0.1", "--replications", 3, "--area", "paint"),
    ).stdout
    (newest,) = api.get_json("/v1/scenarios", limit=1)["scenarios"]
    assert newest["request"]["changes"] == [
        {"object": "framing", "stop_for": "1h", "after": "10m"},
        {"object": "agvs", "set": {"count": "-1"}},
        {"watch": "P0-3"},
        {"object": "floors", "set": {"variant_mix": {"suv": 1}}},
        {"object": "skids", "set": {"count": 75}},
    ]
    assert newest["request"]["target"] == {
        "kpi": "oee",
        "area": "paint",
        "at_least": 0.1,
    }
    for text in (newest["id"], "paint is starved from", "100%"):
        assert text in output
    assert re.search("P0-3 (has not started yet, and )?leaves at", output)


def test_store_runs_dry_during_a_stop(run_example):
    result = run_example("store-runs-dry")
    (threshold,) = result["thresholds"]
    delay = parse_time(threshold["time"]["p50"]) - parse_time(result["from"])
    assert threshold["probability"] > 0.9 and 15 * MINUTE < delay < 60 * MINUTE
