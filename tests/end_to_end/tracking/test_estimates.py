"""Parameters learned on a cluster, their use in what-ifs and the forecast's record."""

import re
from datetime import timedelta

import pytest

import forecast_accuracy
from ground_truth.simulation import START
from ground_truth.situations import WARM_UP_TIME
from harness.client import MILLISECOND, SECOND, get_time
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until
from support.api_contract import ApiClient, check_error, create_reading

pytestmark = pytest.mark.idle_cores

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "lp": 0, "next": ["weld"]},
        {"name": "weld", "type": "station", "lp": 0, "next": ["mark"]}
        | {"cycle_time": "10ms", "area": "body"},
        {"name": "mark", "type": "station", "lp": 0, "next": ["out"]}
        | {"cycle_time": "5ms"},
        {"name": "out", "type": "sink", "lp": 0},
    ],
    "sensors": [{"name": "count", "object": "mark", "kind": "counter"}],
}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(start_module_cluster("--forecast-horizon=3s", plant=PLANT))


def commit_counts(api, sensor):
    """Returns the time of the last of 300 jobs, each of which took 20 ms."""

    def attempt_write():
        start = get_time() + SECOND
        times = [start + 20 * MILLISECOND * count for count in range(300)]
        readings = [create_reading(sensor, x, count) for count, x in enumerate(times)]
        return api.post_readings(readings).status == 200 and times[-1]

    time = wait_until(attempt_write)
    api.cluster.wait_for_commit(time)
    return time


@pytest.fixture(scope="module")
def learned_time(api):
    return commit_counts(api, "count")


def test_every_node_lists_the_estimates_beside_the_model(api, learned_time):
    answers = [api.get_json("/v1/estimates", at=learned_time, node=x) for x in (0, 3)]
    objects = answers[0]["objects"]
    assert answers[0] == answers[1]
    assert objects["weld"]["cycle_time"]["modeled"] == "10ms"
    assert objects["weld"]["cycle_time"]["estimated"] == "20ms"
    assert api.get_json("/v1/objects/mark")["state"]["estimates"] == objects["mark"]
    assert list(api.get_json("/v1/estimates", after="mark")["objects"]) == ["weld"]
    assert not api.get_json("/v1/estimates", at=learned_time - 5 * SECOND)["objects"]

    url = api.cluster.url
    answer = run_twinwarp_json("query", "--url", url, "--estimates", "--area=body")
    assert list(answer["objects"]) == ["weld"]
    assert run_twinwarp_json("verify", "--url", url)["reading_count"] >= 300


def test_what_if_uses_the_estimates_unless_it_opts_out(api, learned_time):
    url = api.cluster.url
    command = ("what-if", "--url", url, "--horizon=10s", "--at", learned_time)
    estimated = run_twinwarp_json(*command)["result"]
    modeled = run_twinwarp_json(*command, "--parameters=modeled")
    assert estimated["plant"]["job_count"]["mean"] == pytest.approx(500, abs=2)
    assert estimated["estimated_object_count"] == 2
    assert modeled["result"]["plant"]["job_count"]["mean"] == pytest.approx(1000, abs=2)
    assert modeled["result"]["estimated_object_count"] == 0
    stored = api.get_json(f"/v1/scenarios/{modeled['id']}")
    assert stored["request"]["parameters"] == "modeled"
    assert "estimated from readings: 2" in run_twinwarp(*command).stdout

    body = {"horizon": "1s", "parameters": "learned"}
    response = api.send_request("POST", "/v1/scenarios", body)
    check_error(response, 400, "invalid", "estimated or modeled")


def test_record_compares_each_forecast_with_the_committed_jobs(api, learned_time):
    def find_record():
        record = api.get_json("/v1/forecast/record", limit=100)
        starts = [parse_time(x["from"]) for x in record["forecasts"]]
        is_complete = len(starts) > 2 and starts[0] > learned_time
        return is_complete and record["compared_count"] == len(starts) - 1 and record

    record = wait_until(find_record)
    newest, *compared = record["forecasts"]
    assert newest["actual_job_count"] is None
    assert newest["estimated_object_count"] == 2
    for forecast in compared:
        kpis = api.get_json("/v1/kpis", **{x: forecast[x] for x in ("from", "to")})
        assert forecast["actual_job_count"] == kpis["plant"]["job_count"]
    actual_count = sum(x["actual_job_count"] for x in compared)
    forecast_count = sum(x["job_count"]["mean"] for x in compared)
    assert record["bias"] == pytest.approx(forecast_count / actual_count - 1)
    answer = run_twinwarp_json("query", "--url", api.cluster.url, "--forecast-record")
    assert newest["id"] in [x["id"] for x in answer["forecasts"]]


@pytest.mark.parametrize("parameters", ["modeled", "estimated"])
def test_estimates_remove_the_bias_against_the_ground_truth(parameters):
    arguments = ["--time-factor=1.1", "--replications=5", "--shifts=25"]
    arguments += [f"--parameters={parameters}", "--sensors", "line-counters"]
    arguments += ["faults+readers+line-counters"]
    options = forecast_accuracy.create_parser().parse_args(arguments)
    for run in forecast_accuracy.run_backtest(options, "counted-line", 1).values():
        bias = forecast_accuracy.compute_bias([run])
        assert bias > 7 if parameters == "modeled" else abs(bias) < 1.5


@pytest.mark.parametrize(
    "sensors", ["readers", "line-counters", "readers+line-counters+levels"]
)
def test_backtest_of_a_plant_with_a_repaint_loop_meets_the_targets(sensors):
    arguments = ["--replications=10", "--shifts=20", "--sensors", sensors]
    options = forecast_accuracy.create_parser().parse_args(arguments)
    runs = list(forecast_accuracy.run_backtest(options, "paint-shop-3", 1000).values())
    assert forecast_accuracy.report_case(sensors, runs)
    # Three standard deviations below 80% of 20 shifts.
    assert forecast_accuracy.compute_coverage(runs) >= 53


@pytest.mark.parametrize("seed", [1000, 9000])
def test_queue_stays_before_counted_lanes(seed):
    sensors = "readers+line-counters"
    arguments = ["--replications=1", "--shifts=4", "--sensors", sensors]
    options = forecast_accuracy.create_parser().parse_args(arguments)
    run = forecast_accuracy.run_backtest(options, "paint-shop-1", seed)[sensors]
    assert run.content_errors[-1] <= 10


def run_with_line_counters(plant_name, seed, *arguments):
    parser = forecast_accuracy.create_parser()
    options = parser.parse_args([*arguments, "--sensors", "line-counters"])
    return list(forecast_accuracy.run_backtest(options, plant_name, seed).values())


def parse_hours(duration):
    return int(re.match(r"(\d+)h", duration)[1])


def test_percentiles_cover_the_shifts_of_a_counted_paint_shop():
    arguments = ("--replications=10", "--shifts=20")
    runs = run_with_line_counters("paint-shop-2", 8000, *arguments)

    coverage = forecast_accuracy.compute_coverage(runs)

    assert coverage >= forecast_accuracy.COVERAGE_RANGE[0]


def test_blocked_feeder_gets_its_true_failure_rate(tmp_path):
    arguments = ("--replications=1", "--shifts=4", f"--output={tmp_path}")
    run_with_line_counters("car", 1000, *arguments)
    (directory,) = tmp_path.iterdir()
    start = START + timedelta(seconds=WARM_UP_TIME)

    estimates = run_twinwarp_json(
        *("simulate", directory / "plant.json", "--duration=72h"),
        *("--readings", directory / "readings.jsonl", "--start", start.isoformat()),
    )["estimates"]

    # The ground truth has 0.77 of each modeled value.
    mtbf = estimates["left-side-1"]["mtbf"]
    ratio = parse_hours(mtbf["estimated"]) / parse_hours(mtbf["modeled"])
    assert ratio >= 0.65, mtbf


# Known issue: Readers alone miss most failures.
@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_readers_remove_the_bias_of_frequent_failures():
    arguments = ["--replications=3", "--shifts=8", "--sensors", "readers"]
    arguments += ["--time-factor=1", "--failure-factor=10"]
    options = forecast_accuracy.create_parser().parse_args(arguments)
    run = forecast_accuracy.run_backtest(options, "counted-line", 1)["readers"]
    assert forecast_accuracy.compute_bias([run]) <= forecast_accuracy.MAX_BIAS


# Known issue: With counters alone, the store in a repaint loop can gain parts.
@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_counters_keep_the_content_of_a_repaint_loop():
    arguments = ["--replications=1", "--shifts=28", "--sensors", "line-counters"]
    options = forecast_accuracy.create_parser().parse_args(arguments)
    (run,) = forecast_accuracy.run_backtest(options, "paint-shop-2", 1000).values()
    growth = run.content_errors[-1] - run.content_errors[1]
    assert growth <= forecast_accuracy.MAX_CONTENT_ERROR_GROWTH
