"""Forwards the notifications of one OPC UA subscription to a Writer."""

import asyncio
import collections
import contextlib
import dataclasses
import hashlib
import json
import logging
import time
from pathlib import Path
from typing import Any, Awaitable, Callable, Mapping, Optional, TypeVar

from asyncua import ua

from twinwarp.errors import UnavailableError
from twinwarp.model import convert_to_nanoseconds
from twinwarp.opcua_client import ServerClient
from twinwarp.opcua_subscription import (
    RECOVERY_SECONDS,
    Subscription,
    SubscriptionSettings,
    adopt_subscription,
    compute_next_number,
    create_read_value_id,
    create_subscription,
    list_missing_numbers,
    split_request,
)
from twinwarp.opcua_tags import Tag
from twinwarp.opcua_values import ValueRecorder
from twinwarp.worker_pool import WorkerPool
from twinwarp.writer import Writer

_LOGGER = logging.getLogger("twinwarp")
_Result = TypeVar("_Result")
_RESPONSE_TIMEOUT_SECONDS = 3
# A server may need this share of a backlog's duration to encode it.
_BACKLOG_TIMEOUT_SHARE = 0.25
_RECONNECT_DELAY_SECONDS = 0.25
_KEEP_ALIVE_SECONDS = 2
# After a lost ActivateSession response, a signed session can be neither resumed nor
# closed. So it gets this timeout if the server can transfer the subscription.
_SHORT_SESSION_SECONDS = 20
# Until a new hold has reached all nodes, they mark further values as bad quality.
_HOLD_SETTLING_SECONDS = 1
# A source is behind once its watermark is this old.
_CURRENT_SECONDS = 2
_BEHIND_SECONDS = _CURRENT_SECONDS + 0.5


@dataclasses.dataclass
class _Progress:
    """Is saved before each acknowledgement."""

    #: All values through this time, less the disorder, are stored. 0 if unknown.
    complete_time: int = 0
    #: Of the first message that is not stored. None if unknown.
    next_number: Optional[int] = None
    #: The sequence numbers of earlier messages that wait for the late archive.
    unarchived_numbers: list[int] = dataclasses.field(default_factory=list)
    #: Sensors may have bad quality although their tags will send nothing.
    needs_current_values: bool = False
    #: The content of the subscription's file, to which the numbers belong.
    subscription_text: str = ""


@dataclasses.dataclass
class _ValueRefresh:
    """Reads all tags, and stores their values at the time of the next response.

    That waits until no earlier notification can follow, which would be overridden.
    """

    start_clock_time: float
    is_read: bool = False
    value_time: int = 0


def _compute_key(server_start_time: Any, *settings: Any) -> str:
    return hashlib.sha256(repr((server_start_time, settings)).encode()).hexdigest()


class OpcUaBridge:
    """Acknowledges a notification only once its readings are durable.

    So the server keeps all others, and the next connection asks for them again.
    Where it cannot deliver them, the sensors get bad quality.
    """

    def __init__(
        self,
        create_client: Callable[[], Awaitable[ServerClient]],
        tags: list[Tag],
        sensors: Mapping[str, Mapping[str, Any]],
        writer: Writer,
        settings: SubscriptionSettings,
        max_disorder: float,
        get_state_path: Callable[[str], Path],
    ) -> None:
        self._counts: collections.Counter[str] = collections.Counter()
        self._create_client = create_client
        self._tags = tags
        self._writer = writer
        self._recorder = ValueRecorder(tags, sensors, writer, self.record_problem)
        self._settings = settings
        self._disorder_nanoseconds = round(max_disorder * 1e9)
        self._subscription_file = get_state_path("opcua-subscription")
        self._progress_file = get_state_path("opcua-progress")
        self._progress = _Progress()
        self._refresh: Optional[_ValueRefresh] = None
        # Unlike the loop's executor, its thread does not delay the exit.
        self._store_worker = WorkerPool(1)
        self._has_subscribed = False
        self._has_transferred = False
        # The highest result of Writer.hold_at_commit_point.
        self._hold_start_time = 0
        # The recorder's value_count at the last _report_outage.
        self._reported_value_count = 0
        # Whether the subscription is to be replaced once it is drained.
        self._is_subscription_outdated = False
        # The time of the oldest reading of each of _progress.unarchived_numbers that
        # this process has written.
        self._unarchived_times: dict[int, int] = {}
        # The monotonic time at which the server last had no notification left.
        self._drain_clock_time = time.monotonic()

    def get_counts(self) -> dict[str, int]:
        return {**self._counts, "values": self._recorder.value_count}

    def record_problem(self, kind: str, cause: str) -> None:
        """Logs the first, second, fourth ... occurrence of each `kind`."""
        self._counts[kind] += 1
        if (count := self._counts[kind]) & (count - 1) == 0:
            _LOGGER.warning("%s=%d: %s", kind, count, cause)

    def run_forever(self) -> None:
        """Raises if the server refuses the first connection or one of its tags."""
        self._load_progress()
        self._check_hold()
        while True:
            try:
                # Its end cancels the tasks of the library.
                asyncio.run(self._run_connection())
            except (OSError, asyncio.TimeoutError, ua.UaError) as error:
                if isinstance(error, ua.UaError) and not self._has_subscribed:
                    raise
                self.record_problem("reconnects", repr(error))
            self._writer.set_complete_time(self._progress.complete_time)
            self._report_outage()
            time.sleep(_RECONNECT_DELAY_SECONDS)

    def wait_until_behind(self) -> None:
        """Call this before closing the writer, since the server has further values.

        The outage of a source that is behind starts at its watermark, not its close.
        """
        self._writer.set_complete_time(self._progress.complete_time)
        complete_time = max(self._progress.complete_time, self._hold_start_time)
        watermark = complete_time - self._disorder_nanoseconds
        watermark_age = max(time.time() - watermark / 1e9, 0)
        time.sleep(max(_BEHIND_SECONDS - watermark_age, 0))

    def _load_progress(self) -> None:
        self._progress_file.touch()
        # A power loss may have damaged the file.
        with contextlib.suppress(ValueError), self._progress_file.open() as file:
            fields, snapshot = json.loads(file.readline())
            self._progress = _Progress(**fields)
            self._recorder.restore_snapshot(snapshot)
            self._drain_clock_time -= time.time() - self._progress.complete_time / 1e9

    def _save_progress(self) -> None:
        watermark = self._progress.complete_time - self._disorder_nanoseconds
        state = [vars(self._progress), self._recorder.create_snapshot(watermark)]
        # Replacing the file would write to the disk in every round.
        with self._progress_file.open("r+b") as file:
            file.write(json.dumps(state).encode() + b"\n")
            file.truncate()

    def _check_hold(self) -> None:
        """The cluster logs bad quality for a source that does not hold."""
        with contextlib.suppress(UnavailableError):
            if self._writer.fetch_is_holding():
                return
        self._progress.needs_current_values, self._refresh = True, None

    def _start_hold(self) -> None:
        """Precedes a connection's values, so that a kill after them is an outage."""
        while True:
            try:
                start_time = self._writer.hold_at_commit_point()
                self._hold_start_time = max(self._hold_start_time, start_time)
                return
            except UnavailableError as error:
                _LOGGER.warning("waiting for the cluster: %s", error)

    def _report_outage(self) -> None:
        """Requires: the connection has ended, and its values are stored.

        They may precede the first current watermark. No hold then expires, so only
        a close makes the cluster log bad quality after them.
        """
        if self._recorder.value_count == self._reported_value_count:
            return
        with contextlib.suppress(UnavailableError):
            if not self._writer.fetch_is_holding():
                self._progress.needs_current_values = True
                self._writer.close_source()
            self._reported_value_count = self._recorder.value_count

    async def _run_connection(self) -> None:
        client = await self._create_client()
        if self._has_transferred:
            client.session_timeout = _SHORT_SESSION_SECONDS * 1000
        try:
            subscription = await self._subscribe(client, await client.open_session())
            await self._forward_notifications(client, subscription)
        finally:
            # This leaves the session and its subscription on the server.
            client.disconnect_socket()

    async def _subscribe(self, client: ServerClient, is_resumed: bool) -> Subscription:
        """Returns the earlier subscription if it exists, or else a new one."""
        # After a restart, the server may have given the ID to another client.
        start_time = await client.get_node(
            ua.ObjectIds.Server_ServerStatus_StartTime
        ).read_value()
        event_flags = list(map(self._recorder.needs_repeated_values, self._tags))
        key = _compute_key(start_time, self._tags, event_flags, self._settings[:2])
        self._subscription_file.touch()
        text = self._subscription_file.read_text()
        saved_key, _, fields = text.partition(" ")
        subscription = Subscription(*json.loads(fields)) if saved_key == key else None
        self._is_subscription_outdated = False
        if saved_key == _compute_key(start_time, self._tags, *self._settings[:2]):
            subscription = self._convert_old_subscription(int(fields), any(event_flags))
        if subscription is None or not await adopt_subscription(
            client.uaclient.session, subscription.subscription_id
        ):
            self._restore_complete_time()
            if saved_key or self._progress.complete_time:
                self.record_problem("lost_subscriptions", "the subscription has ended")
                self._subscription_file.write_text("")
            self._is_subscription_outdated = False
            subscription = await self._create_subscription(client)
            text = f"{key} {json.dumps(subscription)}"
            self._progress = _Progress(self._progress.complete_time, 1, [], True, text)
            self._unarchived_times = {}
            self._recorder.expect_initial_values()
            self._save_progress()
            self._subscription_file.write_text(text)
        else:
            self._has_transferred |= not is_resumed
        if self._progress.subscription_text != text:
            self._progress = _Progress(
                needs_current_values=True, subscription_text=text
            )
        self._has_subscribed = True
        return subscription

    def _convert_old_subscription(
        self, subscription_id: int, needs_repeated_values: bool
    ) -> Optional[Subscription]:
        """For the file of an earlier release, which has only the ID.

        That subscription reports no repeated values, and its keep-alive may be rare.
        If either matters, it is drained, and the result is None from then on.
        """
        max_interval = self._settings.max_keep_alive_interval
        # Servers raise the keep-alive count to 2.
        interval = max(2 * self._settings.publishing_interval, max_interval)
        self._is_subscription_outdated = needs_repeated_values or (
            interval > max_interval
        )
        if self._is_subscription_outdated and self._progress.complete_time:
            return None
        queue_size = self._settings.compute_queue_size()
        return Subscription(subscription_id, interval, queue_size)

    def _restore_complete_time(self) -> None:
        """Without a progress file, a gap starts at the watermark of the hold.

        The cluster has logged the gap of a source that does not hold.
        """
        while not self._progress.complete_time:
            try:
                watermark = self._writer.fetch_held_time()
            except UnavailableError as error:
                _LOGGER.warning("waiting for the cluster: %s", error)
                continue
            if watermark is None:
                return
            # Stored values follow the watermark, and would override the bad quality.
            margin = round(2 * self._settings.max_keep_alive_interval * 1e9)
            self._progress.complete_time = min(
                watermark + self._disorder_nanoseconds + margin, time.time_ns()
            )

    async def _create_subscription(self, client: ServerClient) -> Subscription:
        subscription, refusals = await create_subscription(
            client,
            self._tags,
            self._settings,
            self._recorder.needs_repeated_values,
            self.record_problem,
        )
        for tag, status in refusals.items():
            message = f"the server refuses tag={tag.node!r}: {status.name}"
            if not self._has_subscribed:
                await client.uaclient.session.delete_subscriptions(
                    [subscription.subscription_id]
                )
                raise ValueError(message)
            self.record_problem("refused_tags", message)

        def store_gap() -> None:
            if self._progress.complete_time:
                self._recorder.mark_all_gaps(self._progress.complete_time)
            else:
                for tag in refusals:
                    self._recorder.mark_gap(tag, time.time_ns())
            self._flush_readings()

        await self._run_in_worker(client, subscription, store_gap)
        return subscription

    async def _forward_notifications(
        self, client: ServerClient, subscription: Subscription
    ) -> None:
        round_nanoseconds = subscription.get_max_round_nanoseconds()
        stored_numbers: list[int] = []
        # The server's time when it last had no notification left.
        drain_time = 0
        self._refresh = None
        may_lack_hold = self._progress.needs_current_values
        while not (self._is_subscription_outdated and self._progress.complete_time):
            backlog_seconds = time.monotonic() - self._drain_clock_time
            has_backlog = backlog_seconds * 1e9 > round_nanoseconds
            self._writer.set_complete_time(
                self._progress.complete_time, is_catching_up=has_backlog
            )
            timeout = _RESPONSE_TIMEOUT_SECONDS + 2 * subscription.keep_alive_interval
            timeout += _BACKLOG_TIMEOUT_SHARE * min(backlog_seconds, RECOVERY_SECONDS)
            response = await client.fetch_publish_response(
                [
                    ua.SubscriptionAcknowledgement(subscription.subscription_id, number)
                    for number in stored_numbers
                ],
                timeout,
            )
            receive_clock_time = time.monotonic()
            server_time = min(
                convert_to_nanoseconds(response.ResponseHeader.Timestamp),
                time.time_ns(),
            )
            result = response.Parameters
            if result.SubscriptionId != subscription.subscription_id:
                # That of an earlier tag map, which the resumed session still has.
                await client.uaclient.session.delete_subscriptions(
                    [result.SubscriptionId]
                )
                continue
            messages = await self._collect_messages(client, result, timeout)
            # Unless the next response makes it current, a hold would stall commit.
            next_watermark_age = (
                time.time_ns() - server_time + self._disorder_nanoseconds
            ) / 1e9 + subscription.keep_alive_interval
            if result.MoreNotifications or next_watermark_age >= _CURRENT_SECONDS:
                may_lack_hold = False
            if messages and may_lack_hold:
                await self._run_in_worker(client, subscription, self._start_hold)
                may_lack_hold = False
            last_time = max(drain_time, self._progress.complete_time) or server_time
            stored_numbers = await self._run_in_worker(
                client,
                subscription,
                lambda: self._store_messages(
                    result,
                    messages,
                    subscription.queue_size,
                    last_time + round_nanoseconds,
                    has_backlog,
                ),
            )
            if not result.MoreNotifications:
                # The server may have assembled this message long before sending it, but
                # not before it last had none left. Some servers set no PublishTime.
                if drain_time:
                    await self._advance_complete_time(
                        client, subscription, drain_time, server_time
                    )
                drain_time, self._drain_clock_time = server_time, receive_clock_time
            self._save_progress()

    async def _collect_messages(
        self, client: ServerClient, result: ua.PublishResult, timeout: float
    ) -> list[Optional[ua.NotificationMessage]]:
        """Returns the messages that are not stored, in order, and None for a gap."""
        newest = result.NotificationMessage
        for notification in newest.NotificationData or ():
            if isinstance(notification, ua.StatusChangeNotification):
                notification.Status.check()
        available = set(result.AvailableSequenceNumbers or ())
        unarchived_numbers = [
            number
            for number in self._progress.unarchived_numbers
            if number in available and number not in self._unarchived_times
        ]
        messages = []
        for number in unarchived_numbers + list_missing_numbers(
            self._progress.next_number, newest.SequenceNumber, available
        ):
            message = None
            if number is not None:
                self._counts["republished"] += 1
                message = await client.fetch_message(
                    result.SubscriptionId, number, timeout
                )
            messages.append(message if message and message.NotificationData else None)
        return messages + ([newest] if newest.NotificationData else [])

    def _store_messages(
        self,
        result: ua.PublishResult,
        messages: list[Optional[ua.NotificationMessage]],
        queue_size: int,
        min_overflow_time: int,
        has_backlog: bool = False,
    ) -> list[int]:
        """Returns the sequence numbers to acknowledge."""
        progress = self._progress
        numbers = set(result.AvailableSequenceNumbers or ())
        for message in messages:
            if message is None:
                self.record_problem("lost_messages", "the server has dropped a message")
                self._recorder.mark_all_gaps(progress.complete_time or time.time_ns())
                progress.needs_current_values, self._refresh = True, None
                continue
            numbers.add(message.SequenceNumber)
            oldest_time = self._recorder.write_message(
                message,
                progress.complete_time,
                queue_size,
                min_overflow_time,
                has_backlog,
            )
            if oldest_time is not None:
                self._unarchived_times[message.SequenceNumber] = oldest_time
        unarchived_time = self._flush_readings()
        self._unarchived_times = {
            number: oldest_time
            for number, oldest_time in self._unarchived_times.items()
            if number in numbers
            and unarchived_time is not None
            and oldest_time <= unarchived_time
        }
        progress.unarchived_numbers = list(self._unarchived_times)
        progress.next_number = compute_next_number(
            progress.next_number, result.NotificationMessage
        )
        return list(numbers - self._unarchived_times.keys())

    def _flush_readings(self) -> Optional[int]:
        while True:
            try:
                return self._writer.flush_unless_late()
            except UnavailableError as error:
                _LOGGER.warning("waiting for the cluster: %s", error)

    async def _advance_complete_time(
        self,
        client: ServerClient,
        subscription: Subscription,
        complete_time: int,
        server_time: int,
    ) -> None:
        """`server_time` is that of the last response."""
        progress = self._progress
        round_nanoseconds = subscription.get_max_round_nanoseconds()
        # Without values to store, only this shows that the cluster is away. A current
        # watermark would start a new hold before the check of the former one.
        if self._writer.get_wait_seconds() * 1e9 > round_nanoseconds:
            return
        if complete_time > progress.complete_time + round_nanoseconds:
            await self._run_in_worker(client, subscription, self._check_hold)
        if progress.needs_current_values:
            refresh = self._refresh = self._refresh or _ValueRefresh(time.monotonic())
            if not refresh.is_read:
                if time.monotonic() > refresh.start_clock_time + _HOLD_SETTLING_SECONDS:
                    await self._read_current_values(client)
                    refresh.is_read = True
            elif not refresh.value_time:
                refresh.value_time = server_time
            elif complete_time - self._disorder_nanoseconds >= refresh.value_time:
                await self._run_in_worker(
                    client, subscription, lambda: self._store_current_values(refresh)
                )
        progress.complete_time = complete_time

    async def _read_current_values(self, client: ServerClient) -> None:
        namespaces = await client.get_namespace_array()
        for tags in split_request(self._recorder.list_level_tags()):
            nodes = [create_read_value_id(tag, namespaces) for tag in tags]
            samples = await client.uaclient.session.read(
                ua.ReadParameters(NodesToRead=nodes)
            )
            for tag, sample in zip(tags, samples):
                self._recorder.set_current_value(tag, sample)

    def _store_current_values(self, refresh: _ValueRefresh) -> None:
        self._recorder.write_current_values(refresh.value_time)
        self._flush_readings()
        self._progress.needs_current_values, self._refresh = False, None

    async def _run_in_worker(
        self,
        client: ServerClient,
        subscription: Subscription,
        function: Callable[[], _Result],
    ) -> _Result:
        """Meanwhile keeps the session and the subscription from expiring."""
        future = asyncio.wrap_future(self._store_worker.submit_task(function))
        while not (await asyncio.wait([future], timeout=_KEEP_ALIVE_SECONDS))[0]:
            # The next Publish reports the error.
            with contextlib.suppress(OSError, asyncio.TimeoutError, ua.UaError):
                await adopt_subscription(
                    client.uaclient.session, subscription.subscription_id
                )
        return future.result()
