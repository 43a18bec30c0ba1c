"""Runs all recording clients against a cluster, and then the audit."""

import contextlib
import random
import sys
import time
from functools import partial
from pathlib import Path
from typing import Any, Callable, Collection, Iterator, Optional, TypeVar

from checker.access import TokenOperator, export_audit_log
from checker.audit import DEFAULT_AUDIT_TIMEOUT, Audit, run_backup
from checker.capacity_changes import CapacityWriter
from checker.comparisons import InventoryWriter, PrecisionPlanner, compare_trends
from checker.event_feed import EventConsumer, export_events
from checker.late_archive_checks import export_late_readings, sample_late_archive
from checker.orders import OrderWriter
from checker.plant_edits import RENAME_SUFFIX, PlantEditor
from checker.readers import Reader, submit_scenario_pair
from checker.record import HOLDING_PREFIX, Recorder, RecordingClient
from checker.retention import shorten_retention
from checker.settings_changes import SettingsWriter
from checker.source_deletions import TransientWriter
from checker.writers import (
    BacklogWriter,
    HoldingWriter,
    LapsingWriter,
    PlainWriter,
    ReadingFactory,
    RepeatingWriter,
    ResendingWriter,
    Writer,
)
from harness.client import Client, get_time
from harness.deployment import Deployment
from harness.feed import run_feed
from harness.workers import Workers

ACTIVITIES = (
    "gateways",
    "lost-holds",
    "backlog",
    "bad-quality",
    "plant-edits",
    "orders",
    "settings",
    "backup",
    "capacities",
    "retention",
    "deletions",
    "events",
    "inventories",
    "precision",
    "tokens",
    "disk-backup",
)

_STATE_KINDS = ("analog", "fault", "running", "presence", "count")
_KPI_KINDS = ("fault", "running", "cycle_complete", "counter", "body_id", "verdict")
_HOLDING_WRITER_COUNT = 3
_MAX_READER_COUNT = 8
_MAX_OBJECT_COUNT = 2000

AnyWriter = TypeVar("AnyWriter", bound=Writer)


class Workload:
    """Writes to and checks all objects, or a sample of _MAX_OBJECT_COUNT."""

    def __init__(
        self, deployment: Deployment, seed: int, activities: Collection[str] = ()
    ) -> None:
        """`activities` is a subset of ACTIVITIES."""
        self._activities = activities
        self.recorder = Recorder(deployment.directory)
        self._deployment = deployment
        self._generator = random.Random(seed)
        self._client = self.create_client("audit")
        sensors = Client(deployment.endpoints).get_json("/v1/sensors")["sensors"]
        self._station = next(x["object"] for x in sensors if x["kind"] == "fault")
        objects = sorted({sensor["object"] for sensor in sensors})
        self._sampled_objects: set[str] = set()
        if len(objects) > _MAX_OBJECT_COUNT:
            sample = self._generator.sample(objects, _MAX_OBJECT_COUNT)
            self._sampled_objects = set(sample)
            sensors = [x for x in sensors if x["object"] in self._sampled_objects]
        self.recorder.add_note("sensors", {x["name"]: x["object"] for x in sensors})
        event_sensors = [x["name"] for x in sensors if x["kind"] not in _STATE_KINDS]
        self.recorder.add_note("event_sensors", event_sensors)
        kpi_sensors = [x["name"] for x in sensors if x["kind"] in _KPI_KINDS]
        self.recorder.add_note("kpi_sensors", kpi_sensors)
        self.factory = ReadingFactory(sensors, self._fork_generator())
        if "bad-quality" in activities:
            self.factory.bad_quality_share = 0.1
        # One for each holding writer. A caller may replace them before run_clients.
        self.holder_factories = [self.factory] * _HOLDING_WRITER_COUNT
        self._objects = sorted({x["object"] for x in self.factory.hot_sensors})
        # No edit renames or removes these.
        self._cold_objects = {x["object"] for x in sensors} - set(self._objects)
        self._earliest_time = self._client.get_commit_point()
        # The commit point before the feed was stopped.
        self._feed_time: Optional[int] = None
        self._asked_paths: list[str] = []
        self._scenario_paths: list[str] = []
        self._order_writer: Optional[OrderWriter] = None
        self._comparison_steps: list[Callable[[Recorder], None]] = []
        self._backup_directory = deployment.directory / "backup"
        # False for a cluster that has yet to be upgraded.
        format_version = self._client.get_json("/v1/node")["format_version"]
        self._is_current = format_version >= 3
        self._has_version_5 = format_version >= 5

    def __enter__(self) -> "Workload":
        return self

    def __exit__(self, *exception: object) -> None:
        self.recorder.close()

    def create_client(self, name: str, node: int = 0) -> RecordingClient:
        return RecordingClient(name, self.recorder, self._deployment.endpoints, node)

    @contextlib.contextmanager
    def run_clients(self, rate: float, horizon: str = "10m") -> Iterator[None]:
        """`rate` is the holding writers' total in readings per second."""
        self.recorder.add_note("begin", self._earliest_time)
        # The sources keep holding while a long backup or edit finishes.
        with Workers() as workers, Workers() as operators:
            self._start_operators(operators)
            sources = self._start_writers(workers, rate)
            self._start_readers(workers, horizon)
            yield
        for source in sources:
            self._client.send_until_decided("DELETE", f"/v1/sources/{source}")

    @contextlib.contextmanager
    def run_feed(self, rate: int) -> Iterator[dict[str, Any]]:
        """Adds load from `twinwarp feed`, whose readings are checked by count."""
        with contextlib.ExitStack() as stack:
            with run_feed(self._deployment.endpoints, rate) as report:
                yield report
                stack.enter_context(self.record_feed_stop())
        self.recorder.add_note("feed", report)

    @contextlib.contextmanager
    def record_feed_stop(self) -> Iterator[None]:
        """Requires: a feed closes its sources within this context."""
        self._feed_time = self._client.get_commit_point()
        stop_time = get_time()
        yield
        self.recorder.add_note("stopped_feed", {"start": stop_time, "end": get_time()})

    def run_audit(
        self,
        verifies: bool = True,
        earlier_binary: Optional[Path] = None,
        timeout: float = DEFAULT_AUDIT_TIMEOUT,
        verify_part_count: int = 1,
    ) -> None:
        """Requires: the clients have stopped, and all faults have been removed.

        `earlier_binary` is the program from which the cluster was upgraded.
        """
        audit = Audit(self._deployment, self.recorder, self._earliest_time, timeout)
        self._log_step(f"repeating {len(set(self._asked_paths))} queries")
        audit.repeat_queries(self._asked_paths)
        if self._order_writer:
            for order_id in self._order_writer.list_missing_orders():
                self.recorder.add_note("missing_order", order_id)
        audit.export_revisions()
        self._log_step("exporting history")
        audit.export_history(sorted(self._sampled_objects), self._feed_time)
        end_time = self._client.get_commit_point()
        client = Client(self._deployment.endpoints)
        self._log_step("comparing the late archive and trends")
        export_late_readings(client, self.recorder, self._earliest_time, end_time)
        for compare_answers in self._comparison_steps:
            compare_answers(self.recorder)
        if "plant-edits" not in self._activities:
            sensors = [x["name"] for x in self.factory.hot_sensors]
            compare_trends(client, self.recorder, sensors, self._earliest_time)
        if "tokens" in self._activities:
            export_audit_log(client, self.recorder)
        if verifies:
            self._log_step("verifying")
            audit.verify_history(verify_part_count)
        self._log_step(f"waiting for {len(self._scenario_paths)} what-ifs")
        audit.collect_scenarios(self._scenario_paths)
        if self._deployment.plant and not self._sampled_objects:
            audit.verify_intervals()
            audit.simulate_history(self._deployment.plant, earlier_binary)
        if "events" in self._activities:
            audit.read_first_states(self._cold_objects | set(self._objects))
            through = self._client.get_commit_point()
            export_events(client, self.recorder, self._earliest_time, through)
        if "backup" in self._activities:
            run_backup(self._deployment.endpoints, self._backup_directory, check=True)
            audit.query_backup(self._backup_directory, self._asked_paths)
        if "disk-backup" in self._activities:
            audit.back_up_disks(self._backup_directory)
            audit.query_backup(self._backup_directory, self._asked_paths)
        if "retention" in self._activities:
            client = self.create_client("retention")
            floor = (self._earliest_time + end_time) // 2
            shorten_retention(client, self.recorder, floor, self._asked_paths)

    def _log_step(self, description: str) -> None:
        print(time.strftime("%T"), "audit:", description, file=sys.stderr)

    def _fork_generator(self) -> random.Random:
        return random.Random(self._generator.getrandbits(64))

    def _start_operators(self, workers: Workers) -> None:
        endpoints = self._deployment.endpoints
        fixed_objects = {self._station}
        if "tokens" in self._activities:
            operator = TokenOperator(endpoints, self.recorder, self._fork_generator())
            workers.start_periodic(operator.replace_token, 2)
            workers.start_periodic(operator.use_token, 0.05)
        if "precision" in self._activities:
            generator = self._fork_generator()
            planner = PrecisionPlanner(Client(endpoints), generator, self._station)
            workers.start_periodic(planner.submit_scenario, 10)
            self._comparison_steps.append(planner.compare_results)
        if "orders" in self._activities:
            self._order_writer = OrderWriter(Client(endpoints), self._fork_generator())
            workers.start_periodic(self._order_writer.submit_orders, 0.5)
            fixed_objects.update(self._order_writer.sources)
        if "settings" in self._activities:
            client = self.create_client("settings")
            settings_writer = SettingsWriter(client, self._fork_generator())
            workers.start_periodic(settings_writer.raise_retention, 1.3)
        if "capacities" in self._activities:
            generator = self._fork_generator()
            writer = CapacityWriter(Client(endpoints), generator, self._cold_objects)
            workers.start_periodic(writer.change_capacities, 4)
            self._objects += writer.capacities
        if "inventories" in self._activities:
            generator = self._fork_generator()
            candidates = self._cold_objects - set(self._objects)
            inventory_writer = InventoryWriter(Client(endpoints), generator, candidates)
            workers.start_periodic(inventory_writer.submit_inventory, 1.5)
            self._comparison_steps.append(inventory_writer.compare_contents)
            self._objects += list(inventory_writer.capacities)[:8]
        if "plant-edits" in self._activities:
            sensors = self.factory.hot_sensors[::2]
            sensors = [x for x in sensors if x["object"] not in fixed_objects]
            self.factory.add_renamed_sensors(sensors)
            self._objects += [sensor["object"] + RENAME_SUFFIX for sensor in sensors]
            generator = self._fork_generator()
            editor = PlantEditor(Client(endpoints), generator, sensors)
            workers.start_periodic(editor.apply_edit, 1.7)
        if "backup" in self._activities:
            step = partial(run_backup, endpoints, self._backup_directory, check=False)
            workers.start_periodic(step, 7)

    def _start_writers(self, workers: Workers, rate: float) -> list[str]:
        def create_writer(kind: type[AnyWriter], name: str) -> AnyWriter:
            node = self._generator.randrange(len(self._client.urls))
            client = self.create_client(name, node)
            generator = self._fork_generator()
            return kind(client, self.factory, generator, workers.stop_event)

        factories = self.holder_factories
        if "gateways" in self._activities:
            factories = self.factory.split_by_lp()
        sources = [f"{HOLDING_PREFIX}{index}" for index in range(len(factories))]
        for source, factory in zip(sources, factories):
            holder = create_writer(HoldingWriter, source)
            holder.factory = factory
            holder.start_holding()
            step = partial(holder.send_readings, rate / len(factories))
            workers.start_periodic(step, 0.1)
        if "lost-holds" in self._activities:
            settings = {"source_max_holds": {"lapsing": LapsingWriter.MAX_HOLD}}
            self._client.send_until_decided("PATCH", "/v1/settings", settings)
            lapsing = create_writer(LapsingWriter, "lapsing")
            lapsing.start_holding()
            self.recorder.add_note("lapsing_source", "lapsing")
            workers.start_periodic(partial(lapsing.send_readings, 50), 0.1, 0.1)
            sources.append("lapsing")
        if "deletions" in self._activities:
            transient = create_writer(TransientWriter, "transient")
            workers.start_periodic(transient.run_source, 1.5)
        for index in range(3 if "backlog" in self._activities else 0):
            backlog = create_writer(BacklogWriter, f"backlog-{index}")
            workers.start_periodic(backlog.send_readings, 0.2)
        for index in range(2):
            plain = create_writer(PlainWriter, f"plain-{index}")
            step = partial(plain.send_readings, self._earliest_time)
            workers.start_periodic(step, 0.07)
        repeater = create_writer(RepeatingWriter, "repeating")
        workers.start_periodic(repeater.send_readings, 0.05)
        if self._is_current:
            resender = create_writer(ResendingWriter, "resending")
            step = partial(resender.send_readings, self._earliest_time)
            workers.start_periodic(step, 0.1)
        return sources

    def _start_readers(self, workers: Workers, horizon: str) -> None:
        node_count = len(self._client.urls)
        reader_count = min(node_count, _MAX_READER_COUNT)
        nodes = self._generator.sample(range(node_count), reader_count)
        for node in nodes:
            # Separate readers, so that a slow query delays no commit read.
            for step in (Reader.read_commit_point, Reader.send_query):
                reader = Reader(
                    self.create_client(f"reader-{node}", node),
                    self._fork_generator(),
                    self._objects,
                    self._asked_paths,
                    self._earliest_time,
                    queries_plant=self._is_current and not self._sampled_objects,
                    queries_losses=self._has_version_5 and not self._sampled_objects,
                )
                delay = self._generator.random() / 10
                workers.start_periodic(partial(step, reader), 0.1, delay)
        monitor = self.create_client("monitor")
        workers.start_periodic(lambda: monitor.send_request("GET", "/v1/status"), 0.5)
        if self._has_version_5:
            for _ in range(3 if "events" in self._activities else 0):
                client = Client(self._deployment.endpoints)
                consumer = EventConsumer(
                    client, self.recorder, self._fork_generator(), self._earliest_time
                )
                follow = partial(consumer.follow_events, workers.stop_event)
                workers.start_periodic(follow, 0.05)
            client = Client(self._deployment.endpoints)
            generator = random.Random(self._earliest_time)
            arguments = (client, self.recorder, generator, self._earliest_time)
            workers.start_periodic(partial(sample_late_archive, *arguments), 0.3)
        planner = (self.create_client("planner"), self._fork_generator())
        workers.start_periodic(
            lambda: self._scenario_paths.extend(
                submit_scenario_pair(*planner, self._station, horizon)
            ),
            5,
        )
