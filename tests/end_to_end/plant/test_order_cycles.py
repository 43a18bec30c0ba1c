"""Job numbers that may be a repetition or the next cycle."""

import pytest

from local_cluster import wait_until
from support.api_contract import ApiClient
from twinwarp import ApiError, Client

PLANT = {
    "format": 1,
    "variants": {"suv": 1, "van": 1},
    "objects": [
        {"name": "in", "type": "source", "interval": "5ms", "next": "out"},
        {"name": "out", "type": "sink"},
    ],
}


def test_ambiguous_job_numbers_need_their_cycle(start_cluster):
    api = ApiClient(start_cluster(plant=PLANT, node_count=1))
    client = Client(api.cluster.url)

    def create_jobs(count, variant, **fields):
        return [
            {"id": f"J{number}", "sequence": number, "variant": variant, **fields}
            for number in range(count)
        ]

    def build_jobs(orders):
        api.cluster.wait_for_commit(client.submit_orders(orders))
        wait_until(lambda: all(x["status"] == "started" for x in list_jobs()))

    def list_jobs():
        return api.get_json("/v1/orders")["orders"]

    build_jobs(create_jobs(256, "suv"))
    body = {"orders": create_jobs(256, "suv")[-20:]}
    assert api.send_request("POST", "/v1/orders", body).json["repeated_count"] == 20
    for variant in ("suv", "van"):
        with pytest.raises(ApiError, match="sequence_cycle=0 to repeat.* or 1 for new"):
            client.submit_orders(create_jobs(20, variant))
    with pytest.raises(ApiError, match="for all orders of a request, or for none"):
        client.submit_orders(
            create_jobs(1, "van", sequence_cycle=1) + create_jobs(2, "van")[1:]
        )

    build_jobs(create_jobs(20, "van", sequence_cycle=1))
    *_, last_former, first_new = list_jobs()[:-19]
    assert (last_former["id"], last_former["sequence_cycle"]) == ("J255", 0)
    assert (first_new["id"], first_new["sequence_cycle"]) == ("J0", 1)
    # An order that is not built would have the start time of the request.
    assert len({x["start_time"] for x in list_jobs()[-20:]}) == 20
