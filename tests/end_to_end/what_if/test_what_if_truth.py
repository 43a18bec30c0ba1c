"""Each kind of answer agrees with an independent truth on seeded random plants."""

import random

import pytest

from end_to_end.api.test_losses import wait_for_catch_up
from end_to_end.known_issues.plants import commit_request, get_start_time
from local_cluster import parse_time
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

HOUR = 3600 * SECOND
SEEDS = range(4)


def draw_line(generator, prefix=""):
    """Returns stations, stores, conveyors, lanes and assemblies with constant times."""
    objects = [{"name": f"{prefix}in", "type": "source"}]
    last_objects = objects[:]

    def create_object(kind, **fields):
        objects.append({"name": f"{prefix}o{len(objects)}", "type": kind, **fields})
        return objects[-1]

    def create_station(kind="station", lane_count=1):
        seconds = generator.randint(45, 60) * lane_count
        return create_object(kind, cycle_time=f"{seconds}s")

    def append_stage(*stage):
        for entry in last_objects:
            entry["next"] = [successor["name"] for successor in stage]
        last_objects[:] = stage

    append_stage(create_station())
    for _ in range(generator.randint(2, 4)):
        if generator.random() < 0.5:
            append_stage(create_object("buffer", capacity=generator.choice((1, 8, 40))))
        else:
            minutes = generator.choice((1, 10, 40))
            fields = {"travel_time": f"{minutes}m", "capacity": 2 * minutes + 1}
            append_stage(create_object("conveyor", **fields))
        kind = generator.choice(("station", "lanes", "assembly"))
        if kind == "lanes":
            append_stage(create_station(lane_count=2), create_station(lane_count=2))
            continue
        station = create_station(kind)
        append_stage(station)
        if kind == "assembly":
            source, feeder = create_object("source"), create_station()
            source["next"], feeder["next"] = [feeder["name"]], [station["name"]]
            station["components"] = [feeder["name"]]
    append_stage(create_object("sink"))
    return objects


def list_stations(objects):
    return [entry for entry in objects if "cycle_time" in entry]


@pytest.fixture
def start_plant(start_cluster):
    def start_with_history(objects, history="4h", sensors=()):
        plant = {"format": 1, "objects": objects, "sensors": list(sensors)}
        options = "--forecast-horizon=0s", "--seed=1", f"--initial-downtime={history}"
        cluster = start_cluster(*options, plant=plant, node_count=1)
        wait_for_catch_up(cluster)
        return ApiClient(cluster)

    return start_with_history


def get_job_difference(totals):
    return totals["plant"]["job_count"]["difference"]["mean"]


@pytest.mark.parametrize("seed", SEEDS)
def test_settled_effects_are_those_of_long_runs(start_plant, seed):
    generator = random.Random(seed)
    objects = draw_line(generator)
    # With spare capacity, a backlog may be made up for.
    objects[0]["interval"] = generator.choice(("0s", "61s", "70s"))
    api = start_plant(objects)
    alternatives = []
    for _ in range(4):
        name = generator.choice(list_stations(objects))["name"]
        start, length = generator.randint(0, 110), generator.randint(10, 120)
        stop = [{"after": f"{start}m", "stop_for": f"{length}m"}]
        slowdown = [
            {"after": f"{start}m", "set": {"cycle_time": "*2"}},
            {"after": f"{start + length}m", "set": {"cycle_time": "*0.5"}},
        ]
        changes = generator.choice((stop, slowdown))
        alternatives.append({"changes": [x | {"object": name} for x in changes]})
    request = {"at": get_start_time(api) + 4 * HOUR, "alternatives": alternatives}

    result = run_scenario(api, horizon="4h", **request)["result"]

    assert result["is_settled"] is True
    truth = run_scenario(api, horizon="168h", extension="0s", **request)["result"]
    expected = {x["index"]: get_job_difference(x) for x in truth["alternatives"]}
    for entry in result["alternatives"]:
        totals = entry["extension"]["overall"] if "extension" in entry else entry
        assert abs(get_job_difference(totals) - expected[entry["index"]]) <= 5


@pytest.mark.parametrize("seed", SEEDS)
def test_due_orders_depart_when_their_watched_bodies_do(start_plant, seed):
    generator = random.Random(seed)
    line = draw_line(generator)
    objects = line + draw_line(generator, prefix="b-")
    reader = {"name": "reader", "kind": "body_id", "object": line[-1]["name"]}
    api = start_plant(objects, sensors=[reader] if seed % 2 else [])
    now = api.cluster.get_commit_point()
    ids = [f"V{index}" for index in range(12)]
    orders = [
        {"id": body_id, "sequence": index, "source": "in"}
        | {"due": now + generator.randint(10, 180) * 60 * SECOND}
        for index, body_id in enumerate(ids)
    ]
    changes = [{"watch": body_id} for body_id in ids]
    if seed // 2 % 2:
        changes.append({"orders": orders, "after": "3h"})
        orders = [order | {"due": "none"} for order in orders]
    commit_request(api, "/v1/orders", {"orders": orders})
    feeders = {name for x in objects for name in x.get("components", ())}
    holders = [x["name"] for x in list_stations(objects) if x["name"] not in feeders]
    contents = zip(generator.sample(holders, 4), generator.sample(ids, 4))
    inventory = {name: [body_id] for name, body_id in contents}
    now = commit_request(api, "/v1/inventory", {"objects": inventory})
    changes.append({"object": generator.choice(holders), "stop_for": "40m"})

    result = run_scenario(api, at=now, horizon="12h", changes=changes)["result"]

    watched = {x["id"]: x["time"]["mean"] for x in result["departures"]}
    assert {x["id"]: x["departure"]["p50"] for x in result["orders"]} == watched
    assert result["late_order_count"] == sum(
        parse_time(watched[x["id"]]) > parse_time(x["due"]) for x in result["orders"]
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_search_agrees_with_the_what_if_of_its_answer(start_plant, seed):
    generator = random.Random(seed)
    objects = draw_line(generator)
    api = start_plant(objects)
    name = objects[1]["name"]
    fork_time = get_start_time(api) + 4 * HOUR
    window_start = fork_time + seed % 2 * 3 * HOUR
    window = {"from": window_start, "to": window_start + 8 * HOUR}
    request = {"at": fork_time, "window": window, "replications": 1}
    jobs = run_scenario(api, **request)["result"]["plant"]["job_count"]["mean"]
    min_jobs = jobs - generator.randint(5, 60)
    request["target"] = {"kpi": "job_count", "at_least": min_jobs}
    search = {"object": name, "parameter": "stop_for", "min": "0s", "max": "4h"}

    result = run_scenario(api, search=search | {"probability": 1}, **request)["result"]

    def count_jobs(extra_minutes):
        minutes = parse_minutes(result["search"]["value"]) + extra_minutes
        stop = {"object": name, "at": window_start, "stop_for": f"{minutes}m"}
        totals = run_scenario(api, changes=[stop], **request)["result"]["plant"]
        return totals["job_count"]["mean"]

    assert count_jobs(0) == result["plant"]["job_count"]["mean"]
    assert count_jobs(0) >= min_jobs > count_jobs(1)


def parse_minutes(duration):
    hours, _, minutes = duration.rpartition("h")
    return 60 * int(hours or 0) + int(minutes.removesuffix("m") or 0)


@pytest.mark.parametrize("seed", SEEDS)
def test_losses_name_the_only_station_that_fails(start_plant, seed):
    generator = random.Random(seed)
    objects = draw_line(generator)
    stations = list_stations(objects)
    for station in stations:
        is_lane = int(station["cycle_time"].removesuffix("s")) > 60
        station["cycle_time"] = "120s" if is_lane else "60s"
    cause = generator.choice([x for x in stations if x["cycle_time"] == "60s"])
    cause |= {"mtbf": "exponential 1h", "mttr": "exponential 20m"}
    api = start_plant(objects, history="24h")
    start = get_start_time(api)

    losses = api.get_json("/v1/losses", from_=start + 4 * HOUR, to=start + 24 * HOUR)

    def sum_waits(entry):
        return entry["starved_seconds"] + entry["blocked_seconds"]

    assert losses["causes"][0]["object"] == cause["name"]
    assert sum_waits(losses["causes"][0]) >= 0.9 * sum_waits(losses)
