"""Open bugs of the operator's tools."""

import time

from end_to_end.backup.test_restore_gaps import restore_cluster
from end_to_end.known_issues.plants import (
    create_buffer,
    create_line,
    create_plant,
    create_station,
)
from end_to_end.operations.test_tokens import PLANT, Site
from support.api_contract import SECOND, create_reading
from support.known_issues import check_promise, expected_failure


# Known issue: A restore after the loss of all disks revives a revoked token.
@expected_failure
def test_token_that_was_revoked_after_the_backup_stays_invalid(start_cluster, tmp_path):
    site = Site(start_cluster("--tls", plant=PLANT, node_count=1))
    site.back_up(tmp_path)
    site.create_python_client("admin").revoke_token("ingest")

    restore_cluster(site.cluster, tmp_path)

    status = site.get_decided_status("ingest", 0)
    check_promise(status == 401, f"{status=}")


# Known issue: An area's inventory can take a body that has just entered another area.
@expected_failure
def test_inventory_takes_no_uncommitted_body_of_another_area(start_cluster):
    objects = [
        entry | {"area": area}
        for area in ("body", "paint")
        for entry in create_line(
            create_buffer(f"{area}-store", 9),
            create_station(f"{area}-station", "10h"),
            prefix=f"{area}-",
        )
    ]
    plant = create_plant(objects, "body-in.body_id")
    site = Site(start_cluster("--tls", "--lateness=30s", plant=plant, node_count=1))
    site.add_token("paint", "ingest", "--area=paint")
    body = {"readings": [create_reading("body-in.body_id", time.time_ns(), "VIN1")]}
    reply = site.connect("admin").send_until_decided("POST", "/v1/readings", body)
    assert reply.status == 200

    inventory = {"time": time.time_ns() + SECOND, "objects": {"paint-store": ["VIN1"]}}
    reply = site.connect("paint").send_until_decided("POST", "/v1/inventory", inventory)

    assert reply.status in (200, 403)
    check_promise(reply.status == 403, reply.body)
