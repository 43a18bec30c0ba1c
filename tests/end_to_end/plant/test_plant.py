"""The plant commands, structural changes on a cluster, and model validation."""

import json
import time

import pytest

import model_validation
from local_cluster import REPOSITORY, parse_time, run_twinwarp, run_twinwarp_json

EXAMPLE = REPOSITORY / "examples/body-and-paint.json"
SECOND = 10**9


@pytest.mark.parametrize(
    "case", model_validation.list_cases(), ids=lambda case: case.name
)
def test_both_engines_agree_with_queueing_theory(case):
    result = model_validation.simulate_case(case, 200)
    assert result.mean == pytest.approx(case.exact_value, rel=0.03)
    assert abs(result.mean - case.exact_value) < 2 * result.half_width
    expected = model_validation.simulate_case(case, 2).digests
    assert model_validation.simulate_case(case, 2, "--threads", 2).digests == expected


def test_validate_lists_each_error(tmp_path):
    assert run_twinwarp_json("validate", EXAMPLE)["valid"]
    plant = json.loads(EXAMPLE.read_text())
    plant["objects"][1]["cycle_time"] = "-54s"
    plant["sensors"][0]["object"] = "nowhere"
    (tmp_path / "plant.json").write_text(json.dumps(plant))
    result = run_twinwarp("validate", tmp_path / "plant.json", check=False)
    assert result.returncode == 1
    assert 'object "underbody": cycle_time="-54s"' in result.stderr
    assert 'sensor "underbody.fault": object="nowhere"' in result.stderr


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["--duration", "-8h"], "--duration"),
        (["--duration", "2000000h"], "--duration"),
        (["--duration", "8h", "--start", "today"], "--start"),
        (["--duration", "8h", "--threads", 0], "--threads"),
        (["--duration", "8h", "--changes", REPOSITORY / "Makefile"], "Makefile"),
    ],
)
def test_simulate_names_a_bad_option(arguments, expected):
    result = run_twinwarp("simulate", EXAMPLE, *arguments, check=False)
    assert result.returncode != 0
    assert expected in result.stderr


@pytest.fixture(scope="module")
def example_cluster(start_module_cluster):
    plant = json.loads(EXAMPLE.read_text())
    # Without shifts, the time of day does not matter.
    del plant["calendar"]
    return start_module_cluster("--lateness", "2s", plant=plant)


def run_change(cluster, tmp_path, changes, *options):
    path = tmp_path / "changes.json"
    path.write_text(json.dumps(changes))
    return run_twinwarp(
        "change", "--url", cluster.url, path, "--json", *options, check=False
    )


def commit_change(cluster, tmp_path, changes):
    result = run_change(cluster, tmp_path, changes)
    assert result.returncode == 0, result.stderr
    return parse_time(json.loads(result.stdout)["time"])


def commit_readings(cluster, values):
    at = time.time_ns() + SECOND
    readings = [
        {"sensor": sensor, "time": at, "value": value}
        for sensor, value in values.items()
    ]
    response = cluster.send_until_decided(
        "POST", "/v1/readings", {"readings": readings}, node=1
    )
    assert response.status == 200, response.body
    cluster.wait_for_commit(at)
    return at


def get_state(cluster, name, at):
    return cluster.get_json(f"/v1/objects/{name}?at={at}", node=2)["state"]


def test_removals_keep_history_and_equal_a_replay(example_cluster, tmp_path):
    cluster = example_cluster
    before = cluster.get_commit_point()
    summary_before = cluster.get_json(f"/v1/summary?at={before}")
    changed = commit_change(
        cluster,
        tmp_path,
        [
            {"object": "respot-b", "remove": True},
            {"sensor": "booth.fault", "remove": True},
        ],
    )
    body = get_state(cluster, "ecoat-oven", changed)["parts"][-1]["id"]
    end = commit_readings(cluster, {"booth.fault": 1, "skid-loading.body": body})

    assert "structure" not in get_state(cluster, "respot-b", changed - 1)
    assert get_state(cluster, "respot-b", end)["structure"]["removed"]
    assert get_state(cluster, "booth", end)["alarms"] == []
    assert get_state(cluster, "skid-loading", end)["parts"][0]["id"] == body
    assert cluster.get_json(f"/v1/summary?at={before}") == summary_before

    status = cluster.get_json("/v1/status")
    start = parse_time(status["start_time"])
    export = cluster.send_until_decided("GET", f"/v1/readings?from={start}&to={end}")
    (tmp_path / "readings.jsonl").write_bytes(export.body)
    summary = cluster.get_json(f"/v1/summary?at={end}")
    for options in [], ["--threads", 2]:
        replay = run_twinwarp_json(
            "simulate",
            cluster.directory.parent / "plant.json",
            *("--start", start, "--duration", f"{end - start}ns"),
            *("--seed", status["seed"], "--readings", tmp_path / "readings.jsonl"),
            *options,
        )
        assert (replay["digest"], replay["parts"]) == (
            summary["digest"],
            summary["parts"],
        )


def test_change_reports_what_was_not_applied(example_cluster, tmp_path):
    commit_change(example_cluster, tmp_path, [{"object": "respot-b", "remove": True}])
    changes = [{"object": "respot-b", "set": {"cycle_time": "5m"}}]
    commit_change(example_cluster, tmp_path, changes)
    return_time = commit_change(
        example_cluster, tmp_path, [{"object": "respot-b", "remove": False}]
    )
    example_cluster.wait_for_commit(return_time, node=2)
    state = get_state(example_cluster, "respot-b", return_time)
    assert state["parameters"]["cycle_time"] == "5m"

    late = example_cluster.get_commit_point()
    result = run_change(example_cluster, tmp_path, changes, "--time", late)
    assert result.returncode == 1
    assert "commit_point" in result.stderr
