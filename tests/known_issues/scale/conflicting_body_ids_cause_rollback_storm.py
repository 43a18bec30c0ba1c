"""ID readers that report each other's bodies cause a rollback storm.

examples/car-plant.json runs in 8 LPs on 8 healthy nodes. Its body_id sensors report IDs
from one small set, and their source has one backlog of 5 s. --control sends the same
readings to the same plant in one LP. Options: --rate=1000 --ids=500 --duration=25.
"""

from scale_support import (
    IS_CONTROL,
    Cluster,
    RandomSource,
    get_option,
    load_car_plant,
    run_case,
    sample_lags,
)


def check_promise(directory):
    plant = load_car_plant(1 if IS_CONTROL else 8)
    with Cluster(directory, plant, 8) as cluster:
        cluster.create_cluster()
        source = RandomSource(
            cluster,
            plant,
            ("body_id",),
            get_option("rate", 1000),
            get_option("ids", 500),
        )
        lags = sample_lags(cluster, 10)
        source.delay_readings(5)
        lags += sample_lags(cluster, get_option("duration", 25))
        source.stop_event.set()
    return (
        sorted(lags)[-2] < 2,
        (
            "expected: commit lag below 2 s, except once after the backlog; "
            f"actual, every 5 s: {lags}"
        ),
    )


run_case(check_promise)
