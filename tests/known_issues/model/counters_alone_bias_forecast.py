"""With counters alone and no initial_parts, forecasts are too low.

The recorded plant has a well-filled store between two counted stations that fail. The
twin's store stays nearly empty, so its forecasts starve the second station. --control
gives the twin the store's initial_parts.
"""

import statistics

import model_support as support
from model_support import create_object

STATIONS = ["weld", "seal"]


def record_counters(plant: dict) -> list[object]:
    """Adds a counter to each station, and returns their values every 60 s for 24 h."""
    samples = support.simulate_plant(plant, "24h", "--seed", 7, sample_interval="60s")[
        "samples"
    ]
    plant["sensors"] = [
        {"name": f"{name}.counter", "object": name, "kind": "counter"}
        for name in STATIONS
    ]
    return [
        support.create_reading(
            f"{name}.counter", 60 * index, sample["kpis"]["areas"][name]["job_count"]
        )
        for index, sample in enumerate(samples, 1)
        for name in STATIONS
    ]


def compute_forecast_mean(plant: object, readings: list[object]) -> float:
    result = support.simulate_plant(
        plant,
        "24h",
        "--forecast-replications",
        100,
        readings=readings,
        sample_interval="4h",
    )
    return statistics.mean(
        count
        for sample in result["samples"][2:]
        for count in sample["forecast_job_counts"]
    )


def check_promise() -> tuple[bool, str]:
    station = {
        "cycle_time": "60s",
        "mtbf": "exponential 100m",
        "mttr": "exponential 20m",
    }
    store = create_object("store", "buffer", "seal", capacity=600, initial_parts=300)
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "store", area="weld", **station),
        store,
        create_object("seal", "station", "sink", area="seal", **station),
        create_object("sink", "sink"),
    )
    readings = record_counters(plant)
    expected = compute_forecast_mean(plant, readings)
    if not support.IS_CONTROL:
        del store["initial_parts"]
    actual = compute_forecast_mean(plant, readings)
    return (
        abs(actual / expected - 1) < 0.02,
        f"expected {expected:.1f} forecast jobs within 2%, actual {actual:.1f}",
    )


support.run_case(check_promise)
