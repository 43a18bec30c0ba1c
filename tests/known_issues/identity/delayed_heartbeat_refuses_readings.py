"""A heartbeat without a timestamp that the network delays makes a reading too_late.

The script keeps the whole request back for 3 s, as a network would. The source takes
a reading meanwhile, and sends it next. With --control, the heartbeat has a `watermark`.
"""
import time

from identity_support import IS_CONTROL, SECOND, Cluster, create_line_plant, run_case


def create_heartbeat():
    watermark = {"watermark": time.time_ns() - SECOND // 2}
    fields = watermark if IS_CONTROL else {"max_disorder": "500ms"}
    return {"source": "gateway", "readings": [], **fields}


def check_reading(directory):
    with Cluster(directory, create_line_plant()) as cluster:
        cluster.create_cluster()
        cluster.wait_for_commit(time.time_ns())
        cluster.request_json("POST", "/v1/readings", create_heartbeat())
        heartbeat = create_heartbeat()
        reading = {"sensor": "weld0.current", "time": time.time_ns(), "value": 1}
        time.sleep(3)
        cluster.request_json("POST", "/v1/readings", heartbeat)
        time.sleep(1)
        response = cluster.send_until_decided(
            "POST", "/v1/readings", heartbeat | {"readings": [reading]}
        )
        codes = [x["code"] for x in response.json["refused"]]
        assert codes in ([], ["too_late"]), codes
        return [], codes


run_case(check_reading)
