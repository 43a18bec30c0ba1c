"""What the orders of a token with an area can do to bodies in other areas."""

import time

from end_to_end.known_issues.plants import (
    create_buffer,
    create_line,
    create_plant,
    create_station,
)
from end_to_end.operations.test_tokens import Site
from local_cluster import wait_until


def test_order_corrects_a_foreign_body_only_if_it_has_started_it(start_cluster):
    objects = [
        entry | {"area": area}
        for area in ("body", "paint")
        for entry in create_line(
            create_buffer(f"{area}-buffer", 9),
            create_station(f"{area}-station", "10h"),
            prefix=f"{area}-",
        )
    ]
    # Only the source is in the token's area.
    objects[5]["area"] = objects[6]["area"] = "finish"
    objects[0]["interval"], objects[4]["interval"] = "10h", "2s"
    site = Site(start_cluster("--tls", plant=create_plant(objects), node_count=1))
    site.add_token("paint", "ingest", "--area=paint")
    admin = site.connect("admin")

    def submit_order(body_id):
        order = {"id": body_id, "sequence": 1, "source": "paint-in"}
        client = site.connect("paint")
        return client.send_until_decided("POST", "/v1/orders", {"orders": [order]})

    def list_ids(name):
        reply = admin.send_until_decided("GET", f"/v1/objects/{name}")
        return [part["id"] for part in reply.json["state"]["parts"]]

    assert submit_order("OWN1").status == 200
    inventory = {"objects": {"body-buffer": ["FOREIGN1"]}}
    assert admin.send_until_decided("POST", "/v1/inventory", inventory).status == 200
    end_time = time.time_ns() + 10**9
    wait_until(lambda: admin.get_commit_point() > end_time)
    wait_until(lambda: "OWN1" in list_ids("paint-buffer") + list_ids("paint-station"))

    assert submit_order("FOREIGN1").status == 403
    assert submit_order("OWN1").status == 200
