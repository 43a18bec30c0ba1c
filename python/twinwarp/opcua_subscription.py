"""Creates the subscription of the OPC UA bridge, or adopts an earlier one."""

import contextlib
import dataclasses
from typing import (
    Any,
    Callable,
    Collection,
    Iterator,
    NamedTuple,
    Optional,
    Sequence,
    TypeVar,
)

import asyncua
from asyncua import ua

from twinwarp.opcua_queue_probe import create_probe_item
from twinwarp.opcua_tags import Tag, resolve_node

_Item = TypeVar("_Item")
# How long the server should keep a subscription and its values without the bridge.
RECOVERY_SECONDS = 600
# Servers limit the items of one request.
_ITEMS_PER_REQUEST = 100
_MAX_NOTIFICATIONS_PER_MESSAGE = 5000
# Sequence numbers run from 1 to this, and then from 1 again.
_MAX_SEQUENCE_NUMBER = 2**32 - 1


class SubscriptionSettings(NamedTuple):
    """In seconds."""

    publishing_interval: float
    sampling_interval: float
    #: The longest time between responses with which the watermark is current.
    max_keep_alive_interval: float

    def compute_queue_size(self) -> int:
        return int(RECOVERY_SECONDS / min(self.publishing_interval, 0.1))


class Subscription(NamedTuple):
    """As the server has revised it."""

    subscription_id: int
    #: The longest time between responses, in seconds.
    keep_alive_interval: float
    #: That of the tag with the shortest queue.
    queue_size: int

    def get_max_round_nanoseconds(self) -> int:
        """Returns the time between two responses beyond which there was a delay."""
        return round((2 * self.keep_alive_interval + 0.5) * 1e9)


def _compute_distance(first_number: int, second_number: int) -> int:
    """Is negative if `second_number` precedes `first_number`."""
    half = _MAX_SEQUENCE_NUMBER // 2
    return (second_number - first_number + half) % _MAX_SEQUENCE_NUMBER - half


def list_missing_numbers(
    next_number: Optional[int], newest_number: int, available_numbers: Collection[int]
) -> list[Optional[int]]:
    """Returns the sequence numbers from `next_number` to before `newest_number`.

    None replaces each run of unavailable ones. Without `next_number`, the list
    begins with the oldest available one.
    """
    distances = {_compute_distance(newest_number, x): x for x in available_numbers}
    expected = min(distances, default=0)
    if next_number is not None:
        expected = _compute_distance(newest_number, next_number)
    numbers: list[Optional[int]] = []
    for distance in sorted(x for x in distances if expected <= x < 0):
        numbers += [None] * (distance > expected) + [distances[distance]]
        expected = distance + 1
    return numbers + [None] * (expected < 0)


def compute_next_number(
    next_number: Optional[int], newest: ua.NotificationMessage
) -> int:
    """A keep-alive message has the number of the next message with data."""
    if newest.NotificationData:
        return newest.SequenceNumber % _MAX_SEQUENCE_NUMBER + 1
    if next_number is None or _compute_distance(next_number, newest.SequenceNumber) > 0:
        return newest.SequenceNumber
    return next_number


def split_request(items: Sequence[_Item]) -> Iterator[Sequence[_Item]]:
    for start in range(0, len(items), _ITEMS_PER_REQUEST):
        yield items[start : start + _ITEMS_PER_REQUEST]


def create_read_value_id(tag: Tag, namespaces: list[str]) -> ua.ReadValueId:
    return ua.ReadValueId(resolve_node(tag.node, namespaces), ua.AttributeIds.Value)


async def adopt_subscription(session: Any, subscription_id: int) -> bool:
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


async def create_subscription(
    client: asyncua.Client,
    tags: list[Tag],
    settings: SubscriptionSettings,
    reports_repeats: Callable[[Tag], bool],
    record_problem: Callable[[str, str], None],
) -> tuple[Subscription, dict[Tag, ua.StatusCode]]:
    """Also returns the tags that the server refuses."""
    session = client.uaclient.session
    subscription_id, keep_alive_interval = await _negotiate_intervals(session, settings)
    if keep_alive_interval > settings.max_keep_alive_interval:
        record_problem(
            "slow_subscriptions",
            f"the server may be silent for an interval of {keep_alive_interval} s, "
            "so the bridge cannot always hold the commit point",
        )
    namespaces = await client.get_namespace_array()
    items = [
        ua.MonitoredItemCreateRequest(
            create_read_value_id(tag, namespaces),
            ua.MonitoringMode.Reporting,
            ua.MonitoringParameters(
                ClientHandle=index,
                SamplingInterval=settings.sampling_interval * 1000,
                QueueSize=settings.compute_queue_size(),
                DiscardOldest=True,
            ),
        )
        for index, tag in enumerate(tags)
    ]
    repeat_filter = ua.DataChangeFilter(ua.DataChangeTrigger.StatusValueTimestamp)
    filtered_items = [
        dataclasses.replace(
            item,
            RequestedParameters=dataclasses.replace(
                item.RequestedParameters, Filter=repeat_filter
            ),
        )
        if reports_repeats(tag)
        else item
        for tag, item in zip(tags, items)
    ]
    results = await _create_items(session, subscription_id, filtered_items)
    for index, tag in enumerate(tags):
        if reports_repeats(tag) and not results[index].StatusCode.is_good():
            (results[index],) = await _create_items(
                session, subscription_id, [items[index]]
            )
            if results[index].StatusCode.is_good():
                cause = f"the server reports no repeated value of tag={tag.node!r}"
                record_problem("refused_filters", cause)
    # A server may refuse this item, which the bridge does not need otherwise.
    probe_item = create_probe_item(len(tags), settings.compute_queue_size())
    with contextlib.suppress(ua.UaStatusCodeError):
        await _create_items(session, subscription_id, [probe_item])
    queue_size = min(
        (x.RevisedQueueSize for x in results if x.StatusCode.is_good()), default=2
    )
    if queue_size <= 1:
        record_problem("short_queues", "the server's queue has only a tag's last value")
    subscription = Subscription(
        subscription_id, keep_alive_interval, max(queue_size, 1)
    )
    return subscription, {
        tag: result.StatusCode
        for tag, result in zip(tags, results)
        if not result.StatusCode.is_good()
    }


async def _negotiate_intervals(
    session: Any, settings: SubscriptionSettings
) -> tuple[int, float]:
    """Returns the ID and the keep-alive interval of an empty subscription."""

    async def request_subscription(interval: float) -> tuple[int, float, int]:
        result = await session.create_subscription(
            ua.CreateSubscriptionParameters(
                RequestedPublishingInterval=interval * 1000,
                RequestedLifetimeCount=int(RECOVERY_SECONDS / interval),
                RequestedMaxKeepAliveCount=1,
                MaxNotificationsPerPublish=_MAX_NOTIFICATIONS_PER_MESSAGE,
                PublishingEnabled=True,
            ),
            lambda _: None,
        )
        count = max(result.RevisedMaxKeepAliveCount, 1)
        return (
            result.SubscriptionId,
            count * result.RevisedPublishingInterval / 1000,
            count,
        )

    subscription_id, interval, count = await request_subscription(
        settings.publishing_interval
    )
    if interval > settings.max_keep_alive_interval > 0:
        await session.delete_subscriptions([subscription_id])
        # The margin allows for a server that rounds the interval up.
        subscription_id, interval, _ = await request_subscription(
            min(
                0.8 * settings.max_keep_alive_interval / count,
                settings.publishing_interval,
            )
        )
    return subscription_id, interval


async def _create_items(
    session: Any, subscription_id: int, items: list[ua.MonitoredItemCreateRequest]
) -> list[ua.MonitoredItemCreateResult]:
    results = []
    for part in split_request(items):
        results += await session.create_monitored_items(
            ua.CreateMonitoredItemsParameters(
                subscription_id, ua.TimestampsToReturn.Both, part
            )
        )
    return results
