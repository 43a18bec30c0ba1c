"""twinwarp mqtt-bridge with a broker that has an ACL, a size limit or TLS."""

import contextlib
import subprocess

import pytest

from end_to_end.connectors.test_mqtt_bridge import assert_stored_once, encode_payload
from ingest_support import INGEST_PLANT, get_future_time
from local_cluster import wait_until
from mqtt_support import CLUSTER_OPTIONS, Bridge, Peer, run_bridge, run_broker


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT, node_count=1)


@pytest.mark.parametrize(
    "marker_rule",
    ["topic twinwarp/mqtt/marker/#", "topic write twinwarp/mqtt/marker/#", ""],
)
def test_denied_messages_lose_no_reading(cluster, tmp_path, marker_rule):
    acl = tmp_path / "acl"
    acl.write_text(f"topic plant/#\ntopic spBv1.0/+/NDATA/+\n{marker_rule}\n")
    with (
        run_broker(tmp_path, f"acl_file {acl}") as broker,
        contextlib.closing(Peer(broker)) as peer,
        run_bridge(cluster, broker, "--reconnect-grace=0s") as bridge,
    ):
        readings = []
        for value in range(3):
            t = get_future_time(0)
            peer.publish("plant/unknown", 1)
            peer.publish(f"spBv1.0/paint/NDATA/{value}", encode_payload(t, 1))
            peer.publish("plant/seal.flow", {"time": t, "value": value}, qos=0)
            readings.append(("seal.flow", t, value))
            cluster.wait_for_commit(t)

        assert_stored_once(cluster, readings)
        assert "cannot publish: topic=" in bridge.read_log()
        assert bridge.stop()["refused"] == 3


@pytest.mark.parametrize("setting", ["max_packet_size", "message_size_limit"])
def test_oversized_refusal_blocks_no_other(cluster, tmp_path, setting):
    with (
        run_broker(tmp_path, f"{setting} 1000") as broker,
        contextlib.closing(Peer(broker)) as peer,
        run_bridge(cluster, broker),
    ):
        peer.publish("plant/" + 900 * "x", 1)
        peer.publish("plant/gateway", {"time": 1} | {f"f{i}": 1 for i in range(40)})

        topics = [refusal["topic"] for refusal in peer.receive_refusals(40)]
        assert topics == 40 * ["plant/gateway"]


@pytest.fixture
def single_id_bridge(cluster, tmp_path):
    """A peer and a bridge whose connections all get the same client ID."""
    with (
        run_broker(tmp_path, "use_username_as_clientid true") as broker,
        contextlib.closing(Peer(broker, username="gateway")) as peer,
        run_bridge(cluster, broker, "--broker-user=bridge") as bridge,
    ):
        yield peer, bridge


def test_refusals_keep_the_session_of_a_single_client_id(cluster, single_id_bridge):
    peer, _ = single_id_bridge
    readings = []
    for _ in range(5):
        peer.publish("plant/unknown", 1)
        assert len(peer.receive_refusals(1)) == 1
        readings += peer.publish_series(10)

    assert_stored_once(cluster, readings)


def test_restart_keeps_the_session_of_a_single_client_id(cluster, single_id_bridge):
    peer, bridge = single_id_bridge
    bridge.stop()
    readings = peer.publish_series(10)
    bridge.start()

    assert_stored_once(cluster, readings)


def create_certificate(directory, name, issuer=None, *options):
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes"]
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem"]
    if issuer:
        command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"]
    subprocess.run([*command, *options], cwd=directory, check=True)


@pytest.mark.parametrize(
    "authority, address, is_trusted",
    [
        ("issuer", "127.0.0.1", True),
        ("issuer", "127.0.0.2", False),
        ("other", "127.0.0.1", False),
    ],
)
def test_verifies_the_broker_with_an_intermediate_authority(
    cluster, tmp_path, authority, address, is_trusted
):
    create_certificate(tmp_path, "root")
    create_certificate(tmp_path, "issuer", "root")
    create_certificate(tmp_path, "other", "root")
    extension = f"subjectAltName=IP:{address}"
    create_certificate(tmp_path, "broker", "issuer", "-addext", extension)
    settings = f"certfile {tmp_path}/broker.pem\nkeyfile {tmp_path}/broker.key"
    with run_broker(tmp_path, settings) as broker, contextlib.ExitStack() as cleanup:
        option = f"--broker-ca-file={tmp_path}/{authority}.pem"
        bridge = Bridge(cluster, broker, "--no-hold", option)
        cleanup.callback(bridge.kill)
        wait_until(lambda: f"127.0.0.1:{broker.port}" in bridge.read_log())

        assert ("subscribed" in bridge.read_log()) == is_trusted
