"""Unit tests of the OPC UA bridge, which test_opcua_bridge.py runs."""

import asyncio
import dataclasses
import tempfile
import time
import unittest
from datetime import datetime, timezone
from pathlib import Path
from unittest import mock

from asyncua import ua

from twinwarp.model import Reading
from twinwarp.opcua_bridge import OpcUaBridge
from twinwarp.opcua_client import ServerClient
from twinwarp.opcua_subscription import (
    Subscription,
    SubscriptionSettings,
    list_missing_numbers,
)
from twinwarp.opcua_tags import Tag, read_tag_map
from twinwarp.opcua_values import ValueRecorder

SECOND = 10**9


def create_result(number: int, *seconds: int, status: int = 0) -> ua.PublishResult:
    """Each value of its only tag equals its timestamp."""
    items = []
    for second in seconds:
        instant = datetime.fromtimestamp(second, timezone.utc)
        sample = ua.DataValue(ua.Variant(second), ua.StatusCode(status), instant)
        items.append(ua.MonitoredItemNotification(0, sample))
    message = ua.NotificationMessage(number)
    message.NotificationData = [ua.DataChangeNotification(items)]
    return ua.PublishResult(1, list(range(1, number + 1)), False, message)


class BridgeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.writer = mock.Mock()
        self.writer.write = mock.Mock(
            side_effect=lambda sensor, value, time, sequence: Reading(
                sensor, time, value, sequence
            )
        )
        self.writer.flush_unless_late.return_value = None
        self.bridge = OpcUaBridge(
            mock.Mock(),
            [Tag("i=1", "s")],
            {"s": {"kind": "analog"}},
            self.writer,
            SubscriptionSettings(0.1, 0, 1),
            0.25,
            Path,
        )

    def store_result(self, result: ua.PublishResult, queue_size: int = 9) -> list[int]:
        """Values after 10 s follow a delay."""
        messages = [result.NotificationMessage]
        return self.bridge._store_messages(result, messages, queue_size, 10 * SECOND)

    @mock.patch("time.time_ns", return_value=100 * SECOND)
    def test_only_a_current_server_holds_before_its_values(self, _: mock.Mock) -> None:
        self.writer.hold_at_commit_point.return_value = 0
        self.writer.get_wait_seconds.return_value = 0
        self.bridge._progress.needs_current_values = True
        self.enterContext(mock.patch.object(self.bridge, "_save_progress"))
        for has_backlog, server_second, expected_calls in (
            (True, 100, ["write", "write"]),
            (False, 99, ["write", "write"]),
            (False, 100, ["hold_at_commit_point", "write", "write"]),
        ):
            self.writer.reset_mock()
            self.bridge._progress.next_number = 1
            server_time = datetime.fromtimestamp(server_second, timezone.utc)
            responses = [
                ua.PublishResponse(
                    ResponseHeader=ua.ResponseHeader(server_time),
                    Parameters=create_result(number, number),
                )
                for number in (1, 2)
            ]
            responses[0].Parameters.MoreNotifications = has_backlog
            client = mock.AsyncMock()
            client.fetch_publish_response.side_effect = [*responses, OSError()]
            with self.assertRaises(OSError):
                subscription = Subscription(1, 1, 9)
                asyncio.run(self.bridge._forward_notifications(client, subscription))
            calls = [
                name
                for name, *_ in self.writer.method_calls
                if name in ("hold_at_commit_point", "write")
            ]
            self.assertEqual(calls, expected_calls)

    def test_overflow_is_bad_quality_from_the_previous_value_on(self) -> None:
        self.store_result(create_result(1, 1), queue_size=1)
        self.store_result(create_result(2, 5, status=0x480))
        self.store_result(create_result(3, 20), queue_size=1)
        self.store_result(create_result(4, 30), queue_size=2)
        self.assertEqual(
            [call.args[1:3] for call in self.writer.write.call_args_list],
            [(1, SECOND), (None, SECOND + 1), (5, 5 * SECOND), (None, 5 * SECOND + 1)]
            + [(20, 20 * SECOND), (30, 30 * SECOND)],
        )
        self.assertEqual(self.bridge.get_counts()["overflows"], 2)

    def test_skipped_values_of_the_clock_show_a_queue_of_one_value(self) -> None:
        def store_values(seconds: list[int], has_backlog: bool) -> None:
            result = create_result(1, *seconds)
            items = result.NotificationMessage.NotificationData[0].MonitoredItems
            items += [ua.MonitoredItemNotification(1, x.Value) for x in items]
            messages = [result.NotificationMessage]
            self.bridge._store_messages(result, messages, 9, 0, has_backlog)

        # A stall of the server, and a complete backlog.
        for seconds in ([1], [5], [6]):
            store_values(seconds, has_backlog=False)
        store_values([7, 8, 9], has_backlog=True)
        store_values([12], has_backlog=True)
        values = [call.args[1] for call in self.writer.write.call_args_list]
        self.assertEqual(values, [1, 5, 6, 7, 8, 9, None, 12])
        self.assertEqual(self.bridge.get_counts()["short_queues"], 1)

    def test_initial_event_is_ignored_also_when_it_is_sent_again(self) -> None:
        arguments = ([Tag("i=1", "s")], {"s": {"kind": "verdict"}}, self.writer, print)
        recorder = ValueRecorder(*arguments)
        recorder.expect_initial_values()
        for second in (1, 1, 2):
            message = create_result(1, second).NotificationMessage
            recorder.write_message(message, 0, 9, 0)
            snapshot = recorder.create_snapshot(0)
            recorder = ValueRecorder(*arguments)
            recorder.restore_snapshot(snapshot)
        self.writer.write.assert_called_once_with("s", 2, 2 * SECOND, 0)

    def test_event_is_not_repeated_by_the_recovery_of_its_status(self) -> None:
        sensors = {"s": {"kind": "verdict"}}
        recorder = ValueRecorder([Tag("i=1", "s")], sensors, self.writer, print)
        uncertain = 0x40000000
        for second, status in enumerate((0, uncertain, 0, 0), 1):
            message = create_result(1, second, status=status).NotificationMessage
            item = message.NotificationData[0].MonitoredItems[0]
            item.Value = dataclasses.replace(item.Value, Value=ua.Variant("scrap"))
            recorder.write_message(message, 0, 9, 0)
        self.assertEqual(
            [call.args[1:3] for call in self.writer.write.call_args_list],
            [("scrap", SECOND), (None, 2 * SECOND), ("scrap", 4 * SECOND)],
        )

    def test_watermark_waits_for_an_undecided_heartbeat(self) -> None:
        self.writer.fetch_is_holding.return_value = False
        subscription = Subscription(1, 0.2, 9)
        self.bridge._progress.complete_time = SECOND
        for step in range(1, 40):
            # The heartbeats are undecided until the last step.
            self.writer.get_wait_seconds.return_value = step / 10 * (step < 39)
            now = SECOND + step * SECOND // 10
            asyncio.run(
                self.bridge._advance_complete_time(mock.Mock(), subscription, now, now)
            )
        self.assertTrue(self.bridge._progress.needs_current_values)

    def test_level_verdict_is_repeated_only_if_it_is_a_pass(self) -> None:
        tag = Tag("i=1", "s")
        sensors = {"s": {"kind": "verdict", "mode": "level"}}
        for verdict, expected_count in (("scrap", 0), (False, 0), ("Pass", 2)):
            self.writer.write.reset_mock()
            recorder = ValueRecorder([tag], sensors, self.writer, print)
            message = create_result(1, 1).NotificationMessage
            item = message.NotificationData[0].MonitoredItems[0]
            item.Value = dataclasses.replace(item.Value, Value=ua.Variant(verdict))
            recorder.expect_initial_values()
            recorder.write_message(message, 0, 9, 0)
            recorder.set_current_value(tag, item.Value)
            recorder.write_current_values(2 * SECOND)
            self.assertEqual(self.writer.write.call_count, expected_count)

    def test_old_subscription_is_replaced_only_after_its_drain(self) -> None:
        convert = self.bridge._convert_old_subscription
        self.assertEqual(convert(7, True), Subscription(7, 1, 6000))
        self.bridge._progress.complete_time = SECOND
        self.assertEqual(convert(7, False), Subscription(7, 1, 6000))
        self.assertIsNone(convert(7, True))

    def test_gap_without_a_progress_file_follows_the_hold(self) -> None:
        self.writer.fetch_held_time.return_value = SECOND
        self.bridge._restore_complete_time()
        self.assertEqual(self.bridge._progress.complete_time, 3.25 * SECOND)

    def test_only_a_message_that_waits_for_the_archive_is_unacknowledged(self) -> None:
        self.writer.flush_unless_late.return_value = SECOND
        self.assertEqual(self.store_result(create_result(1, 1, 2)), [])
        self.assertEqual(self.store_result(create_result(2, 3)), [2])
        self.writer.flush_unless_late.return_value = None
        self.assertIn(1, self.store_result(create_result(3, 4)))


class SequenceNumberTest(unittest.TestCase):
    def test_lists_messages_and_gaps(self) -> None:
        last = 2**32 - 1
        for next_number, newest_number, available_numbers, expected in (
            (5, 5, {4, 5}, []),
            (5, 8, {4, 5, 6, 7, 8}, [5, 6, 7]),
            (5, 9, {6, 8}, [None, 6, None, 8]),
            (5, 7, {5}, [5, None]),
            (5, 4, {4}, []),
            (last, 2, {1, last}, [last, 1]),
            (None, 9, {7, 8, 9}, [7, 8]),
            (None, 9, {9}, []),
        ):
            numbers = list_missing_numbers(
                next_number, newest_number, available_numbers
            )
            self.assertEqual(numbers, expected)


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def test_only_silence_times_out(self) -> None:
        client = ServerClient("opc.tcp://127.0.0.1")

        async def receive_slowly() -> str:
            for _ in range(6):
                client._receive_time = time.monotonic() + 60
                await asyncio.sleep(0.1)
            return "message"

        self.assertEqual(
            await client._wait_while_receiving(receive_slowly(), 0), "message"
        )
        with self.assertRaises(TimeoutError):
            await client._wait_while_receiving(asyncio.Event().wait(), 0)


class TagMapTest(unittest.TestCase):
    def read_sensors(self, text: str, encoding: str = "utf-8") -> list[str]:
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_text(text, encoding)
            return [tag.sensor for tag in read_tag_map(Path(file.name), {"a", "b"})]

    def test_quotation_marks_hide_no_row(self) -> None:
        for first, second in (('"gun 1', "bit"), ('"', '"'), ('"gun" 1', "bit")):
            with self.assertRaisesRegex(ValueError, "line 2: .*quotation mark"):
                self.read_sensors(
                    f"tag,sensor,note\ni=1,a,{first}\nns=2;s=B,b,{second}"
                )

    def test_reads_the_exports_of_a_spreadsheet(self) -> None:
        text = 'sep=;\nTags\n\nTag;Sensor;Note\ni=1;a;"Gr\xf6\xdfe\nin mm"\ni=2;b;3"\n'
        for encoding in ("utf-8-sig", "utf-16", "cp1252"):
            self.assertEqual(self.read_sensors(text, encoding), ["a", "b"])


if __name__ == "__main__":
    unittest.main()
