"""The entries of a top-level array that differ in "id" merge into one sensor.

The topic plant/weld/fault has the bits of two devices; the second clears the first's
fault. --control puts the array under "values", where both IDs are refused as unknown.
"""

import time

from connector_support import IS_CONTROL, run_check


def check_values(environment):
    environment.start_cluster()
    environment.start_broker()
    refusals = environment.collect_refusals()
    environment.start_bridge()
    device = environment.connect_device("weld")
    now = time.time_ns()
    entries = [
        {"id": "PLC7.Gun", "t": now, "v": 1},
        {"id": "PLC7.Clamp", "t": now, "v": 0},
    ]
    device.publish("plant/weld/fault", {"values": entries} if IS_CONTROL else entries)
    values = [reading["value"] for reading in environment.export_readings(now - 1)]
    return (
        len(values) < 2,
        (
            f"expected at most one series in the sensor; actual {values},"
            f" refusals={len(refusals)}"
        ),
    )


run_check(check_values)
