"""Open bugs of edits, corrections and queries."""

from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_plant,
    create_station,
    get_start_time,
    list_departures,
)
from support.api_contract import SECOND
from support.known_issues import check_promise, expected_failure


# Known issue: A shipped body with a generated ID counts as a further job if it returns.
@expected_failure
def test_returned_body_with_a_generated_id_is_one_job(start_api):
    line = create_line(create_station("weld", "500ms", initial_parts=1))
    line[0]["interval"] = "9h"
    api = start_api(create_plant(line), "--initial-downtime=10s")
    api.cluster.wait_for_commit(get_start_time(api) + 10 * SECOND)
    (body_id,) = {event["part"] for event in list_departures(api, object="out")}
    move = {"changes": [{"part": body_id, "move_to": "weld"}]}
    api.cluster.wait_for_commit(commit_request(api, "/v1/changes", move) + SECOND)

    job_count = api.get_json("/v1/kpis")["plant"]["job_count"]

    check_promise(job_count == 1, job_count)
