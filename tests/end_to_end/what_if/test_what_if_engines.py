"""Extensions and changed transfers have the same results on every engine."""

import pytest

from support.api_contract import ApiClient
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
        assert extension["overall"]["plant"]["bottleneck"]["object"] == "weld"
        assert extension["beyond"]["plant"]["bottleneck"] == {
            "object": "paint",
            "probability": 1,
            "baseline": {"object": "weld", "probability": 1},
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
