"""Series that differ only in a tag or column without a role share one sensor.

Gun G1 has a fault from 06:10, and G2 reports none at 06:11. The fault of G1 is
cleared, in a file, in line protocol and in MQTT JSON. --control names the column
"device".
"""

import time

from connector_support import IS_CONTROL, run_check

KEY = "device" if IS_CONTROL else "gun"
TABLE = f"""time,{KEY},tag,value
2027-01-07T06:10:00Z,G1,weld.fault,1
2027-01-07T06:11:00Z,G2,weld.fault,0
"""


def check_series(environment):
    merging_formats = ["csv"] if environment.simulate_file(TABLE) else []
    cluster = environment.start_cluster()
    environment.start_broker()
    environment.start_bridge()
    device = environment.connect_device("guns")
    start_time = time.time_ns()
    for gun in (1, 2):
        line = f"weld,{KEY}=G{gun} current={gun} {time.time_ns()}"
        cluster.send_until_decided("POST", "/api/v2/write", line.encode())
        payload = {"time": time.time_ns(), KEY: f"G{gun}", "value": gun}
        device.publish("plant/seal/flow", payload)
    sensors = [reading["sensor"] for reading in environment.export_readings(start_time)]
    for name, sensor in (("line protocol", "weld.current"), ("mqtt", "seal.flow")):
        assert sensor in sensors
        merging_formats += [name] * (sensors.count(sensor) > 1)
    return (
        not merging_formats,
        f"expected a refusal of the second series; actual: merged in {merging_formats}",
    )


run_check(check_series)
