"""Extensions and changed transfers have the same results on every engine."""

import pytest

from support.api_contract import SECOND, ApiClient, create_reading
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores


def create_object(name, object_type, successor, lp, **fields):
    return {"name": name, "type": object_type, "next": [successor], "lp": lp, **fields}


PLANT = {
    "format": 1,
    "objects": [
        create_object("in", "source", "weld", 0),
        create_object("weld", "station", "bridge", 0, cycle_time="60s"),
        create_object("bridge", "transfer", "paint", 1, capacity=99, travel_time="9m"),
        create_object("paint", "station", "out", 1, cycle_time="30s"),
        {"name": "out", "type": "sink", "lp": 1},
    ],
}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    options = ("--forecast-horizon=0s", "--baseline-threshold=0s")
    return ApiClient(start_module_cluster(*options, plant=PLANT))


def run_on_each_engine(api, **request):
    """Returns the scenario of the engine auto, which uses a shared baseline."""
    scenarios = [
        run_scenario(api, engine=engine, baseline=True, **request)
        for engine in ("auto", "sequential", "time_warp")
    ]
    assert all(entry["result"] == scenarios[0]["result"] for entry in scenarios)
    return scenarios[0]


def test_period_beyond_the_window_has_its_own_bottleneck(api):
    at = api.cluster.get_commit_point()
    shared_run_counts = []
    # The second request has the same horizon in all, but another extension.
    for window_hours in (7, 6):
        after = f"{window_hours - 1}h"
        changes = [
            {"object": "weld", "after": after, "set": {"cycle_time": "10s"}},
            {"object": "paint", "after": after, "set": {"cycle_time": "50s"}},
        ]
        scenario = run_on_each_engine(
            api,
            at=at,
            horizon=f"{window_hours}h",
            extension=f"{8 - window_hours}h",
            sample_interval="15m",
            changes=changes,
        )
        shared_run_counts.append(scenario["execution"]["shared_run_count"])

        extension = scenario["result"]["extension"]
        assert extension["overall"]["plant"]["bottleneck"]["candidates"][0] == "weld"
        assert extension["beyond"]["plant"]["bottleneck"] == {
            "object": "paint",
            "probability": 1,
            "candidates": ["paint"],
            "baseline": {"object": "weld", "probability": 1, "candidates": ["weld"]},
        }
    assert shared_run_counts == [1, 0]


@pytest.mark.parametrize("travel_time, seconds", [("*2", 1080), ("1s", 1)])
def test_change_of_an_area_sets_the_time_of_its_transfer(api, travel_time, seconds):
    scenario = run_on_each_engine(
        api,
        at=api.cluster.get_commit_point(),
        horizon="100h",
        extension="0s",
        changes=[{"area": "plant", "set": {"travel_time": travel_time}}],
    )

    lead_time = scenario["result"]["plant"]["lead_time_seconds"]
    assert lead_time["difference"]["mean"] == pytest.approx(seconds - 540, abs=5)


def test_lines_that_share_fleets_run_on_one_worker_each(start_cluster):
    fleet = {"type": "agv_fleet", "count": 3, "speed": 1, "approach_time": "10s"}
    objects = [fleet | {"name": f"fleet-{lp}", "lp": lp} for lp in range(5)]
    for line in range(20):
        lp, route = line // 4, {"fleet": f"fleet-{line % 5}", "length": 30}
        objects += [
            create_object(f"in-{line}", "source", f"weld-{line}", lp),
            create_object(f"weld-{line}", "station", f"agv-{line}", lp)
            | {"cycle_time": "exponential 60s"},
            create_object(f"agv-{line}", "agv", f"out-{line}", lp, capacity=2, **route),
            {"name": f"out-{line}", "type": "sink", "lp": lp},
        ]
    sensors = [
        {"name": f"fault-{line}", "object": f"weld-{line}", "kind": "fault"}
        for line in range(20)
    ]
    plant = {"format": 1, "objects": objects, "sensors": sensors}
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant))
    # The digest counts each reading once, although several workers load its LP.
    at = api.cluster.get_commit_point() + 3 * SECOND
    readings = [create_reading(sensor["name"], at, False) for sensor in sensors]
    assert api.post_readings(readings).status == 200
    api.cluster.wait_for_commit(at)
    objects[0] |= {"count": 4}
    request = {"at": at, "horizon": "2h", "extension": "0s", "plant": plant}
    request |= {"baseline": True, "changes": [{"object": "weld-7", "stop_for": "9m"}]}

    distributed = run_scenario(api, engine="time_warp", workers=5, **request)

    sequential = run_scenario(api, engine="sequential", **request)
    assert distributed["result"] == sequential["result"]
    assert distributed["execution"]["remote_event_count"] == 0
