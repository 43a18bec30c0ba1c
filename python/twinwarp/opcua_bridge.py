"""Forwards the notifications of one OPC UA subscription to a Writer."""

import asyncio
import collections
import hashlib
import itertools
import logging
import time
from pathlib import Path
from typing import Any, Awaitable, Callable

import asyncua
from asyncua import ua

from twinwarp.errors import UnavailableError
from twinwarp.model import convert_to_nanoseconds
from twinwarp.opcua_tags import Tag, resolve_node
from twinwarp.writer import Writer

_LOGGER = logging.getLogger("twinwarp")
# How long the server should keep a subscription and its values without the bridge.
RECOVERY_SECONDS = 600
_RESPONSE_TIMEOUT_SECONDS = 3
_RECONNECT_DELAY_SECONDS = 0.25
_ROUNDS_PER_SESSION_SAVE = 60
# Servers limit the items of one request.
_ITEMS_PER_REQUEST = 100
# The InfoType DataValue with the bit Overflow; OPC 10000-4, 7.39.1.
_OVERFLOW_BITS = 0x480


class OpcUaBridge:
    """Acknowledges a notification only once its readings are durable.

    So the server keeps all others, and the next connection asks for them again.
    """

    def __init__(
        self,
        create_client: Callable[[], Awaitable[asyncua.Client]],
        tags: list[Tag],
        writer: Writer,
        publishing_interval: float,
        sampling_interval: float,
        subscription_file: Path,
    ) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._create_client = create_client
        self._tags = tags
        self._writer = writer
        self._publishing_interval = publishing_interval
        self._sampling_interval = sampling_interval
        self._subscription_file = subscription_file
        self._has_subscribed = False
        # Of the stored messages whose acknowledgement the server may lack. Written
        # again, values that share a timestamp would get further sequences.
        self._stored_numbers: list[int] = []

    def run_forever(self) -> None:
        """Raises if the server refuses the first connection or one of its tags."""
        while True:
            try:
                # Its end cancels the tasks of the library.
                asyncio.run(self._run_connection())
            except (OSError, asyncio.TimeoutError, ua.UaError) as error:
                if isinstance(error, ua.UaError) and not self._has_subscribed:
                    raise
                self._record_problem("reconnects", repr(error))
            time.sleep(_RECONNECT_DELAY_SECONDS)

    async def _run_connection(self) -> None:
        client = await self._create_client()
        try:
            await client.connect()
            await self._forward_notifications(client, await self._subscribe(client))
        finally:
            # This leaves the session and its subscription on the server.
            client.disconnect_socket()

    async def _subscribe(self, client: asyncua.Client) -> int:
        """Returns the ID of the earlier subscription if it exists, or of a new one."""
        session = client.uaclient.session
        # The library's loop would acknowledge each notification on arrival.
        session.ensure_publish_loop = lambda: None
        # After a restart, the server may have given the ID to another client.
        start_time = await client.get_node(
            ua.ObjectIds.Server_ServerStatus_StartTime
        ).read_value()
        settings = (self._tags, self._publishing_interval, self._sampling_interval)
        key = hashlib.sha256(repr((start_time, settings)).encode()).hexdigest()
        self._subscription_file.touch()
        saved_key, _, saved_id = self._subscription_file.read_text().partition(" ")
        if saved_key == key and await _adopt_subscription(session, int(saved_id)):
            subscription_id = int(saved_id)
        else:
            if saved_key:
                self._record_problem("lost_subscriptions", "the subscription has ended")
            self._stored_numbers = []
            subscription_id = await self._create_subscription(client)
            self._subscription_file.write_text(f"{key} {subscription_id}")
        self._has_subscribed = True
        return subscription_id

    async def _create_subscription(self, client: asyncua.Client) -> int:
        session = client.uaclient.session
        subscription = await session.create_subscription(
            ua.CreateSubscriptionParameters(
                RequestedPublishingInterval=self._publishing_interval * 1000,
                RequestedLifetimeCount=int(
                    RECOVERY_SECONDS / self._publishing_interval
                ),
                RequestedMaxKeepAliveCount=1,
                PublishingEnabled=True,
            ),
            lambda _: None,
        )
        namespaces = await client.get_namespace_array()
        items = [
            ua.MonitoredItemCreateRequest(
                ua.ReadValueId(
                    resolve_node(tag.node, namespaces), ua.AttributeIds.Value
                ),
                ua.MonitoringMode.Reporting,
                ua.MonitoringParameters(
                    ClientHandle=index,
                    SamplingInterval=self._sampling_interval * 1000,
                    QueueSize=int(RECOVERY_SECONDS / self._publishing_interval),
                    DiscardOldest=True,
                ),
            )
            for index, tag in enumerate(self._tags)
        ]
        results = []
        for start in range(0, len(items), _ITEMS_PER_REQUEST):
            results += await session.create_monitored_items(
                ua.CreateMonitoredItemsParameters(
                    subscription.SubscriptionId,
                    ua.TimestampsToReturn.Both,
                    items[start : start + _ITEMS_PER_REQUEST],
                )
            )
        for tag, result in zip(self._tags, results):
            if result.StatusCode.is_good():
                continue
            message = f"the server refuses tag={tag.node!r}: {result.StatusCode.name}"
            if not self._has_subscribed:
                await session.delete_subscriptions([subscription.SubscriptionId])
                raise ValueError(message)
            self._record_problem("refused_tags", message)
            self._writer.write(tag.sensor, None)
        return subscription.SubscriptionId

    async def _forward_notifications(
        self, client: asyncua.Client, subscription_id: int
    ) -> None:
        session = client.uaclient.session
        timeout = _RESPONSE_TIMEOUT_SECONDS + 2 * self._publishing_interval
        drain_time = 0
        for round_index in itertools.count():
            if round_index % _ROUNDS_PER_SESSION_SAVE == 0:
                # The library resumes only a session that it has saved recently.
                client._save_session_state()
            acknowledgements = [
                ua.SubscriptionAcknowledgement(subscription_id, number)
                for number in self._stored_numbers
            ]
            response = await asyncio.wait_for(
                session.publish(acknowledgements), timeout
            )
            result = response.Parameters
            if result.SubscriptionId != subscription_id:
                # That of an earlier tag map, which the resumed session still has.
                await session.delete_subscriptions([result.SubscriptionId])
                continue
            newest = result.NotificationMessage
            received = [newest] if newest.NotificationData else []
            known_numbers = self._stored_numbers + [x.SequenceNumber for x in received]
            messages = [
                await session.republish(subscription_id, number)
                for number in sorted(result.AvailableSequenceNumbers or [])
                if number not in known_numbers
            ] + received
            self.counts["republished"] += len(messages) - len(received)
            await asyncio.to_thread(self._store_messages, messages)
            self._stored_numbers = [message.SequenceNumber for message in messages]
            if result.MoreNotifications:
                continue
            # The server may have assembled this message long before sending it, but
            # not before it last had none left. Some servers set no PublishTime.
            self._writer.set_complete_time(drain_time)
            server_time = convert_to_nanoseconds(response.ResponseHeader.Timestamp)
            drain_time = min(server_time, time.time_ns())

    def _store_messages(self, messages: list[ua.NotificationMessage]) -> None:
        for message in messages:
            for notification in message.NotificationData:
                for item in getattr(notification, "MonitoredItems", ()):
                    self._write_value(self._tags[item.ClientHandle], item.Value)
        while True:
            try:
                return self._writer.flush()
            except UnavailableError as error:
                _LOGGER.warning("waiting for the cluster: %s", error)

    def _write_value(self, tag: Tag, sample: ua.DataValue) -> None:
        status = sample.StatusCode or ua.StatusCode()
        if status.value & _OVERFLOW_BITS == _OVERFLOW_BITS:
            self._record_problem(
                "overflows", f"the queue of tag={tag.node!r} overflowed"
            )
        value = sample.Value.Value if sample.Value and status.is_good() else None
        if not isinstance(value, (bool, int, float, str, type(None))):
            self._record_problem(
                "unsupported_values", f"tag={tag.node!r} has a {type(value).__name__}"
            )
            value = None
        # The null DateTime is in the year 1601; OPC 10000-6, 5.2.2.5.
        instants = (sample.SourceTimestamp, sample.ServerTimestamp)
        instant = next((x for x in instants if x and x.year > 1601), None)
        self._writer.write(tag.sensor, value, instant)
        self.counts["values"] += 1

    def _record_problem(self, kind: str, cause: str) -> None:
        """Logs the first, second, fourth ... occurrence of each `kind`."""
        self.counts[kind] += 1
        if (count := self.counts[kind]) & (count - 1) == 0:
            _LOGGER.warning("%s=%d: %s", kind, count, cause)


async def _adopt_subscription(session: Any, subscription_id: int) -> bool:
    """Returns whether `session` has the subscription, or has taken it over."""
    (status,) = await session.set_publishing_mode(
        ua.SetPublishingModeParameters(True, [subscription_id])
    )
    if status.is_good():
        return True
    try:
        (result,) = await session.transfer_subscriptions(
            ua.TransferSubscriptionsParameters([subscription_id], False)
        )
    except ua.UaStatusCodeError:
        return False
    return result.StatusCode.is_good()
