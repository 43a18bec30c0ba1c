"""Neither a former machine nor a lost segment blocks maintenance."""

import json
import subprocess

from end_to_end.storage.test_disk_damage import RecordedCluster
from local_cluster import BINARY, run_twinwarp, wait_until


def test_replacement_joins_while_its_former_machine_runs(start_cluster, tmp_path):
    cluster = start_cluster("--forecast-horizon=0s")
    run_twinwarp("cluster", "wait", "--url", cluster.urls[0])
    config = json.loads((cluster.directory / "node-config.json").read_text())
    entry = config["nodes"][3]
    for key in ("address", "url"):
        entry[key] = entry[key].replace("127.0.0.1", "127.0.0.2")
    entry["data_dir"] = str(tmp_path / "replacement")
    config_path = cluster.directory / "replacement-config.json"
    config_path.write_text(json.dumps(config))

    def get_member():
        member = cluster.get_json("/v1/status")["nodes"][3]
        return member["url"], member["state"]

    cluster.kill_node(3)
    wait_until(lambda: get_member()[1] == "evicted")
    command = [BINARY, "node", "--config", config_path, "--node", "3"]
    with subprocess.Popen(command) as replacement:
        try:
            cluster.start_node(3)
            wait_until(lambda: get_member() == (entry["url"], "active"))
        finally:
            replacement.kill()


def test_segment_without_an_intact_copy_blocks_no_drain(start_cluster):
    cluster = start_cluster("--segment-duration=1s", "--forecast-horizon=0s")
    recorded = RecordedCluster(cluster)
    wait_until(lambda: all(recorded.find_segment(node, 3)[1] for node in range(3)))
    cluster.stop()
    for node in range(3):
        recorded.damage_segment(node, 1)
    cluster.start()
    wait_until(lambda: recorded.list_warnings("has an intact copy"))

    run_twinwarp("cluster", "drain", "--url", cluster.url, "--node=2", "--timeout=60s")

    status = cluster.get_json("/v1/status")
    assert status["missing_segment_count"] >= 3
    assert status["nodes"][2]["replica_count"] == 0
    for index in (0, 2, 3):
        assert recorded.get_digest(index) == recorded.digests[index]
