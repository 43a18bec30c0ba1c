"""N9: clients that add, use and revoke tokens, and the check of the audit log."""

import hashlib
import itertools
import json
import random
import secrets
from collections import Counter
from typing import Iterator

from checker.record import Record, Recorder
from harness.client import Client, Endpoints

_RECENT_TOKEN_COUNT = 3


class TokenOperator:
    """Its two steps may run on different threads."""

    def __init__(
        self, endpoints: Endpoints, recorder: Recorder, generator: random.Random
    ) -> None:
        self._admin_client = Client(endpoints)
        self._user_client = Client(endpoints)
        self._recorder = recorder
        self._generator = generator
        self._tokens: list[str] = []
        self._revoked_count = 0
        self._request_numbers = itertools.count()

    def replace_token(self) -> None:
        """Adds a token, and revokes the previous one."""
        token, index = secrets.token_hex(), len(self._tokens)
        body = {"role": "ingest", "sha256": hashlib.sha256(token.encode()).hexdigest()}
        self._send_admin_request("PUT", index, body)
        self._tokens.append(token)
        if index > 0:
            self._send_admin_request("DELETE", index - 1, None)
            self._revoked_count = index

    def use_token(self) -> None:
        if not self._tokens:
            return
        count = len(self._tokens)
        recent_indexes = range(max(count - _RECENT_TOKEN_COUNT, 0), count)
        index = self._generator.choice([0, *recent_indexes])
        is_revoked = index < self._revoked_count
        method, path, body = self._generator.choice(
            [
                ("DELETE", f"/v1/sources/absent-{next(self._request_numbers)}", None),
                ("POST", "/v1/readings", b'{"readings": []}'),
            ]
        )
        client = self._user_client
        client.node = self._generator.randrange(len(client.urls))
        headers = {"Authorization": f"Bearer {self._tokens[index]}"}
        reply = client.send_bytes(method, path, body, headers, 1)
        note = {
            "token": f"checker-{index}",
            "method": method,
            "path": path,
            "is_revoked": is_revoked,
            "node": reply.node,
            "status": reply.status,
        }
        self._recorder.add_note("token_use", note)

    def _send_admin_request(self, method: str, index: int, body: object) -> None:
        path = f"/v1/tokens/checker-{index}"
        self._admin_client.select_next_node()
        reply = self._admin_client.send_until_decided(method, path, body)
        if reply.status not in (201, 204):
            raise RuntimeError(f"{method} {path}: {reply.status} {reply.body!r}")


def export_audit_log(client: Client, recorder: Recorder) -> None:
    entries = map(json.loads, client.get_body("/v1/audit").splitlines())
    requests = [[x["token"], x["method"], x["path"]] for x in entries]
    recorder.add_note("audit_log", requests)


def check_revocations(record: Record) -> Iterator[str]:
    for use in record.get_notes("token_use"):
        if use["is_revoked"] and use["status"] // 100 == 2:
            yield f"{use} succeeded after the revocation had returned"


def check_audit_log(record: Record) -> Iterator[str]:
    """Each successful modifying request, except readings, must have an entry."""
    for log in record.select_exchanges("NOTE", "audit_log"):
        requests: list[tuple[str, ...]] = [
            ("admin", x.method, x.path.partition("?")[0])
            for x in record.exchanges
            if x.method != "GET" and x.status // 100 == 2 and x.end < log.start
        ]
        requests += [
            (use["token"], use["method"], use["path"])
            for use in record.get_notes("token_use")
            if use["status"] // 100 == 2
        ]
        missing = Counter(requests) - Counter(map(tuple, log.response))
        for request, count in missing.items():
            if request[2] != "/v1/readings":
                yield f"the audit log lacks {count} entries of {request}"
