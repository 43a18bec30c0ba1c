"""Queries and scenarios."""

import contextlib
import hashlib
import json
import re
import secrets
import time
import uuid
import warnings
from datetime import datetime
from typing import Any, Iterator, Mapping, Optional, Sequence, Union
from urllib.parse import quote, urlencode

import urllib3

from twinwarp.errors import ApiError, TwinwarpError, UnavailableError
from twinwarp.model import (
    ClockTime,
    Consistency,
    Instant,
    ObjectState,
    Reading,
    Scenario,
    Summary,
    convert_to_nanoseconds,
    parse_time,
)
from twinwarp.transport import Routing, Transport, create_api_error

# A node decides a request, or answers 503, within 3 s.
_ATTEMPT_TIMEOUT_SECONDS = 5.0
# A revocation waits 20 s for a node that does not respond.
_REVOCATION_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.05
# A proxy can turn an aborted response into a complete one, but without this line.
_END_MARKER = b'{"end":true}\n'
_END_MARKER_PARAMETER = "end-marker=true"


def _build_target(*segments: str, **parameters: Any) -> str:
    query = {
        name.rstrip("_"): convert_to_nanoseconds(value)
        if isinstance(value, datetime)
        else value
        for name, value in parameters.items()
        if value is not None
    }
    # Dots are escaped because URL parsers remove a segment "." or "..".
    path = "/".join(quote(name, safe="").replace(".", "%2E") for name in segments)
    return f"/v1/{path}" + (f"?{urlencode(query)}" if query else "")


def _encode_json(body: Any) -> bytes:
    return json.dumps(body, default=convert_to_nanoseconds).encode()


def _iterate_json_lines(response: Any) -> Iterator[Any]:
    expects_marker = _END_MARKER_PARAMETER in response.headers.get("Content-Type", "")
    try:
        for line in response:
            if line == _END_MARKER:
                return
            if not line.endswith(b"\n"):
                raise UnavailableError("the export is incomplete: its last line is cut")
            if line.isspace():
                # A heartbeat.
                continue
            entry = json.loads(line)
            if "error" in entry:
                raise UnavailableError(create_api_error(503, line))
            yield entry
        if expects_marker:
            raise UnavailableError("the export is incomplete: it lacks its end marker")
    except urllib3.exceptions.HTTPError as error:
        raise UnavailableError(f"the export is incomplete: {error}") from error
    finally:
        response.close()


class Client:
    """A cluster, reached through any of `urls`. Thread-safe.

    A call tries other nodes for up to `timeout` seconds, and then raises
    UnavailableError. A request that the cluster rejects raises ApiError.
    """

    def __init__(
        self,
        urls: Union[str, Sequence[str]],
        *,
        token: Optional[str] = None,
        ca_file: Optional[str] = None,
        timeout: float = 30.0,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        self.transport = Transport(urls, token, ca_file)
        self.timeout = timeout
        self.get_routing()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.transport.close_connections()

    def get_routing(self) -> list[Optional[str]]:
        """Returns the URL of each LP's primary, and updates the known nodes."""
        return self.fetch_routing().primary_urls

    def fetch_routing(self) -> Routing:
        """Like get_routing, but also returns the epoch and the standbys."""
        routing = self._request_json("GET", "/v1/routing")
        urls = {
            node["index"]: node["url"]
            for node in routing["nodes"]
            if node["url"] and node["state"] != "evicted"
        }
        self.transport.set_member_urls(list(urls.values()))
        primary_urls = [urls.get(index) for index in routing["lp_primaries"]]
        standby_urls = map(urls.get, routing["lp_standbys"])
        return Routing(
            routing["epoch"], primary_urls, dict(zip(primary_urls, standby_urls))
        )

    def get_commit_point(self) -> int:
        return parse_time(self._request_json("GET", "/v1/commit")["commit_point"])

    def wait_for_commit(self, instant: Instant) -> None:
        """Returns once `instant` is committed; waits up to `timeout` past it."""
        target = convert_to_nanoseconds(instant)
        deadline = max(time.time(), target / 1e9) + self.timeout
        while self.get_commit_point() < target:
            if time.time() > deadline:
                raise UnavailableError(f"time={target} is not committed yet")
            time.sleep(_POLL_INTERVAL_SECONDS)

    def get_status(self) -> dict[str, Any]:
        return self._request_json("GET", "/v1/status")

    def list_sensors(self) -> list[dict[str, Any]]:
        return self._request_json("GET", "/v1/sensors")["sensors"]

    def get_refusals(self, source: Optional[str] = None) -> dict[str, Any]:
        return self._request_json("GET", _build_target("refusals", source=source))

    def get_object(
        self,
        name: str,
        *,
        at: Optional[Instant] = None,
        consistency: Consistency = "committed",
    ) -> ObjectState:
        target = _build_target("objects", name, at=at, consistency=consistency)
        return self._request_json("GET", target)

    def get_part(self, part_id: str, *, at: Optional[Instant] = None) -> dict[str, Any]:
        """Returns where a body is, and where it has been."""
        return self._request_json("GET", _build_target("parts", part_id, at=at))

    def get_summary(self, *, at: Optional[Instant] = None) -> Summary:
        return self._request_json("GET", _build_target("summary", at=at))

    def get_kpis(
        self, start: Instant, end: Instant, *, step: Optional[str] = None
    ) -> dict[str, Any]:
        """`bottleneck` is None if the data leaves `bottleneck_candidates` open."""
        target = _build_target("kpis", from_=start, to=end, step=step)
        return self._request_json("GET", target)

    def list_station_kpis(
        self, start: Instant, end: Instant, *, step: Optional[str] = None
    ) -> list[dict[str, Any]]:
        """Returns a row for each station and step."""
        target = _build_target("kpis", "stations", from_=start, to=end, step=step)
        return self._read_interval(target)["rows"]

    def get_losses(
        self,
        start: Instant,
        end: Instant,
        *,
        area: Optional[str] = None,
        station: Optional[str] = None,
        limit: Optional[int] = None,
    ) -> dict[str, Any]:
        """Returns the `causes` of the waits of all stations, an area or a station."""
        target = _build_target(
            "losses", from_=start, to=end, area=area, object=station, limit=limit
        )
        return self._read_interval(target)

    def get_trend(
        self, sensor: str, start: Instant, end: Instant, step: str
    ) -> dict[str, Any]:
        """Returns the aggregates of each step, and the unobserved intervals."""
        path = ("sensors", sensor, "trend")
        return self._read_interval(_build_target(*path, from_=start, to=end, step=step))

    def _read_interval(self, target: str) -> Any:
        # A long interval takes longer than an attempt of other requests.
        response = self.transport.send_until_decided(
            "GET", target, timeout=self.timeout, attempt_timeout=self.timeout
        )
        return json.loads(response.data)

    def iterate_readings(
        self, start: Instant, end: Instant, *, sensor: Optional[str] = None
    ) -> Iterator[Reading]:
        """Yields the committed readings with start < time <= end, in order."""
        return self._iterate_export("readings", start, end, sensor)

    def iterate_late_readings(
        self, start: Instant, end: Instant, *, sensor: Optional[str] = None
    ) -> Iterator[Reading]:
        """Likewise yields the readings that were refused as late and archived."""
        return self._iterate_export("late-readings", start, end, sensor)

    def iterate_events(
        self,
        start: Optional[Instant] = None,
        end: Optional[Instant] = None,
        *,
        cursor: Optional[str] = None,
        follow: bool = False,
        types: Optional[Sequence[str]] = None,
        area: Optional[str] = None,
        object_name: Optional[str] = None,
    ) -> Iterator[dict[str, Any]]:
        """Yields the committed events after `start` or `cursor`, in order.

        After a node fails, it resumes on another one without a gap or a repeat.
        """
        # Without markers, a search for rare events would look like a dead node.
        names = None if types is None else list(types)
        type_list = None if names is None else ",".join(names and [*names, "progress"])
        drops_markers = not follow and names is not None and "progress" not in names
        while True:
            target = _build_target(
                "events",
                from_=start,
                to=end,
                cursor=cursor,
                follow="true" if follow else None,
                types=type_list,
                area=area,
                object=object_name,
            )
            response = self._open_stream(target, _ATTEMPT_TIMEOUT_SECONDS)
            with contextlib.suppress(UnavailableError):
                for event in _iterate_json_lines(response):
                    start, cursor = None, event["cursor"]
                    if not drops_markers or event["type"] != "progress":
                        yield event
                if not follow:
                    return

    def _open_stream(self, target: str, read_timeout: float) -> Any:
        return self.transport.send_until_decided(
            "GET",
            target,
            timeout=self.timeout,
            attempt_timeout=read_timeout,
            is_streamed=True,
            headers={"Accept": f"*/*; {_END_MARKER_PARAMETER}"},
        )

    def _iterate_export(
        self, route: str, start: Instant, end: Instant, sensor: Optional[str]
    ) -> Iterator[Reading]:
        target = _build_target(route, from_=start, to=end, sensor=sensor)
        for entry in _iterate_json_lines(self._open_stream(target, self.timeout)):
            times = entry.keys() & {"time", "original_time"}
            yield Reading(**entry | {x: parse_time(entry[x]) for x in times})

    def submit_orders(self, orders: Sequence[Mapping[str, Any]]) -> int:
        """Returns the time at which the orders, which are durable, take effect."""
        outcome = self._request_json("POST", "/v1/orders", {"orders": list(orders)})
        if outcome["refused"]:
            raise TwinwarpError(
                f"{len(outcome['refused'])} orders were refused; submit all of them "
                f"again: {outcome['refused'][0]['message']}"
            )
        return parse_time(outcome["time"])

    def submit_inventory(
        self, objects: Mapping[str, Sequence[str]], *, at: Optional[Instant] = None
    ) -> int:
        """Sets the bodies of each object, of which the first is nearest its exit.

        Returns the time at which that takes effect.
        """
        return self._submit_correction("inventory", {"objects": dict(objects)}, at)

    def move_part(self, part_id: str, to: str, *, at: Optional[Instant] = None) -> int:
        """Returns the time at which the body moves to the object `to`."""
        change = {"part": part_id, "move_to": to}
        return self._submit_correction("changes", {"changes": [change]}, at)

    def remove_part(self, part_id: str, *, at: Optional[Instant] = None) -> int:
        """Returns the time at which the body is withdrawn from the plant."""
        change = {"part": part_id, "remove": True}
        return self._submit_correction("changes", {"changes": [change]}, at)

    def _submit_correction(
        self, route: str, body: dict[str, Any], at: Optional[Instant]
    ) -> int:
        def create_retry_body(error: Exception) -> bytes:
            """With another time, a repetition would apply the correction again."""
            if "time" in body:
                return _encode_json(body)
            if not isinstance(error, ApiError) or error.code == "unknown":
                raise UnavailableError(
                    f"the outcome of POST /v1/{route} is unknown, and without `at` "
                    f"a repetition could apply it twice: {error}"
                ) from error
            # A node's error without a time precedes any effect.
            if match := re.search(r"repeat the request with time=(\S+)$", str(error)):
                body["time"] = match[1]
            return _encode_json(body)

        if at is None:
            # Selects a node that responds, while a retry is still harmless.
            self.get_commit_point()
        else:
            body["time"] = convert_to_nanoseconds(at)
        response = self.transport.send_until_decided(
            "POST",
            f"/v1/{route}",
            _encode_json(body),
            timeout=self.timeout,
            attempt_timeout=_ATTEMPT_TIMEOUT_SECONDS,
            create_retry_body=create_retry_body,
        )
        outcome = json.loads(response.data)
        if outcome["refused"]:
            raise TwinwarpError(
                f"{len(outcome['refused'])} values were refused; submit the request "
                f"again: {outcome['refused'][0]['message']}"
            )
        return parse_time(outcome["time"])

    def list_orders(self, *, at: Optional[Instant] = None) -> list[dict[str, Any]]:
        return self._request_json("GET", _build_target("orders", at=at))["orders"]

    def submit_scenario(
        self,
        horizon: Optional[str] = None,
        changes: Sequence[Mapping[str, Any]] = (),
        *,
        at: Optional[Instant] = None,
        window: Optional[tuple[ClockTime, ClockTime]] = None,
        alternatives: Optional[Mapping[str, Sequence[Mapping[str, Any]]]] = None,
        **options: Any,
    ) -> str:
        """Returns the ID. Requires `horizon`, `window` or the option `shift`.

        `alternatives` has the changes of each by name. `options` are further
        fields of the request, such as `replications`, `sensitivity` or `search`.
        """
        request: dict[str, Any] = {"changes": list(changes)} | options
        if horizon is not None:
            request["horizon"] = horizon
        if window is not None:
            request["window"] = {"from": window[0], "to": window[1]}
        if alternatives is not None:
            request["alternatives"] = [
                {"name": name, "changes": list(entries)}
                for name, entries in alternatives.items()
            ]
        if at is not None:
            request["at"] = convert_to_nanoseconds(at)
        target = _build_target("scenarios", request_id=uuid.uuid4().hex)
        return self._request_json("POST", target, request)["id"]

    def get_scenario(self, scenario_id: str) -> Scenario:
        return self._request_json("GET", _build_target("scenarios", scenario_id))

    def cancel_scenario(self, scenario_id: str) -> Scenario:
        return self._request_json("DELETE", _build_target("scenarios", scenario_id))

    def wait_for_scenario(self, scenario_id: str) -> dict[str, Any]:
        """Returns the result; raises TwinwarpError if there will be none.

        Warns if the effect of the changes has not settled.
        """
        while True:
            scenario = self.get_scenario(scenario_id)
            result = scenario["result"]
            if scenario["status"] == "done" and result is not None:
                if result.get("is_settled") is False:
                    warnings.warn(
                        f"the effect of scenario={scenario_id} has not settled: "
                        f"pending_job_difference={result['pending_job_difference']}",
                        stacklevel=2,
                    )
                return result
            if scenario["status"] not in ("queued", "running"):
                raise TwinwarpError(
                    f"scenario={scenario_id} has status={scenario['status']}: "
                    f"{scenario.get('error')}"
                )
            time.sleep(_POLL_INTERVAL_SECONDS)

    def get_forecast(self) -> dict[str, Any]:
        return self._request_json("GET", "/v1/forecast")

    def close_source(self, source: str, *, is_poll: bool = False) -> None:
        """Stops `source` from holding the commit point.

        `is_poll` states that the hold was one of repeated polls.
        """
        headers = {"Twinwarp-Poll": "true"} if is_poll else None
        self._request_json("DELETE", _build_target("sources", source), headers=headers)

    def add_token(self, name: str, role: str, areas: Sequence[str] = ()) -> str:
        """Returns the new token. The cluster stores only its hash."""
        token = secrets.token_hex(32)
        fields = {"role": role, "sha256": hashlib.sha256(token.encode()).hexdigest()}
        body = fields | ({"areas": areas} if areas else {})
        self._request_json("PUT", _build_target("tokens", name), body)
        return token

    def revoke_token(self, name: str) -> None:
        """Afterwards no node accepts the token for a modifying request."""
        self.transport.send_until_decided(
            "DELETE",
            _build_target("tokens", name),
            timeout=self.timeout + _REVOCATION_TIMEOUT_SECONDS,
            attempt_timeout=_REVOCATION_TIMEOUT_SECONDS,
        )

    def list_tokens(self) -> list[dict[str, Any]]:
        return self._request_json("GET", "/v1/tokens")["tokens"]

    def iterate_audit_log(
        self, start: Optional[Instant] = None, end: Optional[Instant] = None
    ) -> Iterator[dict[str, Any]]:
        """Yields the modifying requests with start < time <= end, in order."""
        target = _build_target("audit", from_=start, to=end)
        return _iterate_json_lines(self._open_stream(target, self.timeout))

    def _request_json(
        self,
        method: str,
        target: str,
        body: Any = None,
        headers: Optional[dict[str, str]] = None,
    ) -> Any:
        response = self.transport.send_until_decided(
            method,
            target,
            None if body is None else _encode_json(body),
            timeout=self.timeout,
            attempt_timeout=_ATTEMPT_TIMEOUT_SECONDS,
            headers=headers,
        )
        return json.loads(response.data) if response.data else None
