"""Every sensor layout of a line after an outage, and what readings cannot tell."""

import itertools

import pytest

import tracking_layouts as layouts
from tracking_layouts import AREAS, LAYOUTS, STATIONS, Outage

OUTAGES = [
    Outage("paced", "fast", "all", 120, 0, 1),
    Outage("paced", "slow", "all", 120, 0, 1),
    Outage("queued", "fast", "all", 120, 1, 1),
    Outage("random", "fast", "all", 120, 0.5, 1),
    Outage("random", "slow", "readers", 20, 0, 1),
]


@pytest.mark.parametrize("outage", OUTAGES, ids=str)
def test_twin_has_each_value_that_its_sensors_determine(outage):
    scores = layouts.score_outage(outage)
    assert layouts.list_wrong_scores(scores, "determined", "steady") == []


def count_jobs(station, minute, stopped_stations):
    """Each conveyor holds 35 bodies, until some stations stop for 5 minutes."""
    if not station:
        return 0
    lost_count = min(max(minute - 200, 0), 5) * (station in stopped_stations)
    return minute - 35 * STATIONS.index(station) - lost_count


def list_readings(layout, stopped_stations):
    """The outage is from minute 180 to 300. Tags are numbered as they are read."""
    readings, tags = [], {}
    minutes = [*range(100, 180), *range(300, 400)]
    for minute, sensor in itertools.product(minutes, layout):
        name, kind = sensor.split(".")
        value = count_jobs(AREAS[name], minute, stopped_stations)
        if kind == "body_id":
            value = tags.setdefault(value, len(tags))
        elif kind == "count":
            supplier = STATIONS[STATIONS.index(AREAS[name]) - 1]
            value = count_jobs(supplier, minute, stopped_stations) - value
        readings.append(value)
    return readings


def test_each_undetermined_value_has_two_histories_with_the_same_readings():
    stops = [x for size in (1, 2, 3) for x in itertools.combinations(STATIONS, size)]
    for layout in LAYOUTS:
        readings = list_readings(layout, ())
        hidden_stops = [x for x in stops if list_readings(layout, x) == readings]
        gates = {AREAS[x.split(".")[0]] for x in layout if x in layouts.GATES}
        for first, last in layouts.QUANTITIES:
            if {first, last} <= gates | {""}:
                category = layouts.classify_quantity(OUTAGES[0], layout, (first, last))
                is_ambiguous = any((first in x) != (last in x) for x in hidden_stops)
                assert is_ambiguous == (category != "determined"), (layout, first, last)
