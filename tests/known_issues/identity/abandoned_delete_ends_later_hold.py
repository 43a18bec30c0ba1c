"""An abandoned DELETE of a source ends the hold of a later watermark (I7; api.md: "it
cannot undo a later request").

Node 3's packets to the coordinator take 250 ms. The client abandons a DELETE there
after the node has got its fence, and then gets 200 for a watermark from node 0. With
--control, it sends no DELETE.
"""
import time

from identity_support import IS_CONTROL, Cluster, create_line_plant, run_case

DELAY = 0.25


def check_hold(directory):
    with Cluster(
        directory, create_line_plant(), settings={"failure_timeout": "2s"}
    ) as cluster:
        network = cluster.create_network()
        cluster.create_cluster()
        assert cluster.get_json("/v1/status")["coordinator"] == 0
        codes = []
        with network.delay_packets([(3, 0)], DELAY):
            for factor in (1.4, 2.4):
                body = {"source": f"gateway-{factor}", "readings": []}
                cluster.request_json(
                    "POST", "/v1/readings", body | {"watermark": time.time_ns()}
                )
                if not IS_CONTROL and cluster.try_request(
                    3, "DELETE", f"/v1/sources/{body['source']}", timeout=factor * DELAY
                ):
                    continue
                watermark = time.time_ns()
                cluster.request_json(
                    "POST", "/v1/readings", body | {"watermark": watermark}
                )
                time.sleep(3)
                reading = {"sensor": "weld0.current", "time": watermark + 1, "value": 1}
                response = cluster.send_until_decided(
                    "POST", "/v1/readings", body | {"readings": [reading]}
                )
                codes += [x["code"] for x in response.json["refused"]]
                cluster.send_until_decided("DELETE", f"/v1/sources/{body['source']}")
        return [], codes


run_case(check_hold)
