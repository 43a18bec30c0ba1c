"""When a buffer runs dry or fills, in what-ifs and in the rolling forecast."""

import json
import re

import pytest

from local_cluster import parse_time, run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario
from twinwarp import ApiError, Client

DRY = {"object": "store", "part_count": {"at_most": 0}}
FULL = {"object": "store", "part_count": {"at_least": 30}}
# One part arrives every 90 s and one leaves every 60 s, so 20 last about 3,600 s.
# The 21st leaves at once. In whole parts, the store is first empty at 3,480 s.
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "interval": "90s", "lp": 0, "next": ["store"]},
        {
            "name": "store",
            "type": "buffer",
            "capacity": 30,
            "initial_parts": 21,
            "lp": 1,
            "next": ["weld"],
        },
        {
            "name": "weld",
            "type": "station",
            "cycle_time": "60s",
            "lp": 2,
            "next": ["out"],
        },
        {"name": "out", "type": "sink", "lp": 3},
    ],
    "thresholds": [DRY],
}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(start_module_cluster("--baseline-threshold", "0s", plant=PLANT))


@pytest.fixture(scope="module")
def start_time(api):
    return parse_time(api.get_json("/v1/status")["start_time"])


def get_median_seconds(threshold, start_time):
    return (parse_time(threshold["time"]["p50"]) - start_time) / SECOND


def test_every_engine_gives_the_known_time(api, start_time):
    request = {"horizon": "2h", "at": start_time, "thresholds": [FULL, DRY]}
    scenario = run_scenario(api, **request, baseline=True)
    full, dry = scenario["result"]["thresholds"]
    assert (full["probability"], full["time"]["p10"]) == (0, None)
    assert dry["probability"] == 1
    assert get_median_seconds(dry, start_time) == pytest.approx(3480, abs=0.001)
    assert run_scenario(api, **scenario["request"])["result"] == scenario["result"]
    for engine in ("sequential", "time_warp"):
        result = run_scenario(api, **request, engine=engine)["result"]
        assert result["thresholds"] == [full, dry]
    short = run_scenario(api, **request | {"horizon": "50m", "extension": "1h"})
    assert short["result"]["thresholds"][1]["probability"] == 0


def test_command_and_client_compare_and_refuse(api, start_time):
    options = ("--url", api.cluster.url, "--at", start_time, "--stop", "weld=1h")
    bounds = ("--threshold", "store>=30", "--threshold", "weld<=0")
    report = run_twinwarp("what-if", *options, *bounds, "--horizon", "1h").stdout
    assert re.search(r"store reaches part_count >= 30 .* p50 ", report)
    assert re.search(r"weld reaches part_count <= 0 with probability 0[^;]*\n", report)

    client = Client(api.cluster.url)
    alternatives = {"stop": [{"object": "in", "stop_for": "1h"}], "none": []}
    identifier = client.submit_scenario(
        "2h", at=start_time, alternatives=alternatives, thresholds=[DRY]
    )
    seconds = {
        x["name"]: get_median_seconds(x["thresholds"][0], start_time)
        for x in client.wait_for_scenario(identifier)["alternatives"]
    }
    assert seconds == pytest.approx({"stop": 1200, "none": 3600}, abs=180)
    for thresholds, message in [
        ([DRY | {"object": "out"}], r"thresholds\[0\].object"),
        ([DRY, DRY], r"thresholds\[1\].part_count.*repeats"),
        ([DRY | {"part_count": {}}], "either at_most or at_least"),
        ([DRY | {"part_count": {"at_most": -1}}], "at_most=-1"),
        ([1], r"thresholds\[0\]"),
        (DRY, "thresholds"),
    ]:
        with pytest.raises(ApiError, match=message):
            client.submit_scenario("1h", thresholds=thresholds)


def test_forecast_answers_are_metrics(api, start_time):
    def find_metric():
        texts = [api.send_request("GET", "/metrics", node=x).body for x in range(5)]
        return re.search(
            rb'forecast_threshold_seconds{object="store",part_count="at_most 0"} (.*)',
            b"".join(texts),
        )

    assert float(wait_until(find_metric)[1]) == pytest.approx(3300, abs=181)
    (dry,) = api.get_json("/v1/forecast")["result"]["thresholds"]
    assert get_median_seconds(dry, start_time) == pytest.approx(3480, abs=0.001)


def test_edit_adds_thresholds_to_differential_runs(start_cluster, tmp_path):
    path = tmp_path / "plant.json"
    run_twinwarp("generate", "--objects", 2000, "--lps", 10, "--output", path)
    plant = json.loads(path.read_text())
    options = ("--baseline-threshold", "0s")
    api = ApiClient(start_cluster(*options, plant=plant, node_count=1))
    buffers = [x["name"] for x in plant["objects"] if x["type"] == "buffer"][::4]
    thresholds = [{"object": x, "part_count": {"at_least": 4}} for x in buffers[:100]]
    path.write_text(json.dumps(plant | {"thresholds": thresholds}))
    run_twinwarp("plant", "apply", path, "--url", api.cluster.url)

    request = {
        "horizon": "1h",
        "at": api.cluster.get_commit_point(),
        "baseline": True,
        "extension": "0s",
        "changes": [{"object": buffers[3], "stop_for": "20m"}],
    }
    for own in ({}, {"thresholds": thresholds[:9]}):
        scenario = run_scenario(api, **request, **own)
        assert scenario["execution"]["differential_run_count"] > 0
        result = scenario["result"]
        expected = run_scenario(api, **request, **own, engine="time_warp")["result"]
        assert result == expected
        assert len(result["thresholds"]) == len(own.get("thresholds", thresholds))
        assert {x["probability"] for x in result["thresholds"]} == {0, 1}
