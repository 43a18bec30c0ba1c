"""Readings, trends and KPIs as pandas data frames, and readings as Parquet.

Needs the extra `frames`. All times are in UTC, with nanoseconds.
"""

import itertools
import os
from typing import Any, Iterable, Optional, Union

import pandas

from twinwarp.client import Client
from twinwarp.model import Instant, Reading

_ROW_GROUP_SIZE = 100_000


def _convert_times(times: Iterable[Optional[int]]) -> pandas.DatetimeIndex:
    # A detour through floats would round them.
    integers = [pandas.NaT.value if time is None else time for time in times]
    index = pandas.Index(integers, dtype="int64")
    return pandas.to_datetime(index, unit="ns", utc=True)


def _create_reading_frame(readings: list[Reading]) -> pandas.DataFrame:
    def select_values(*types: type) -> list[Any]:
        return [x.value if isinstance(x.value, types) else None for x in readings]

    return pandas.DataFrame(
        {
            "time": _convert_times(x.time for x in readings),
            "sensor": pandas.array([x.sensor for x in readings], dtype="string"),
            "value": pandas.Series(select_values(int, float), dtype="float64"),
            "text": pandas.array(select_values(str), dtype="string"),
            "sequence": pandas.Series([x.sequence for x in readings], dtype="uint32"),
            "original_time": _convert_times(x.original_time for x in readings),
        }
    )


def _create_frame(rows: list[dict[str, Any]], *time_names: str) -> pandas.DataFrame:
    frame = pandas.DataFrame(rows, columns=None if rows else time_names)
    for name in time_names:
        frame[name] = pandas.to_datetime(frame[name], utc=True)
    return frame


def fetch_readings(
    client: Client, start: Instant, end: Instant, *, sensor: Optional[str] = None
) -> pandas.DataFrame:
    """Returns a row for each committed reading with start < time <= end.

    `value` has numbers, and booleans as 0 or 1, and `text` has strings. A reading
    with bad quality has neither.
    """
    readings = client.iterate_readings(start, end, sensor=sensor)
    return _create_reading_frame(list(readings))


def fetch_trend(
    client: Client, sensor: str, start: Instant, end: Instant, step: str
) -> pandas.DataFrame:
    """Returns count, min, max, mean and last, indexed by the end of each step."""
    points = client.get_trend(sensor, start, end, step)["points"]
    return _create_frame(points, "time").set_index("time")


def fetch_station_kpis(
    client: Client, start: Instant, end: Instant, *, step: Optional[str] = None
) -> pandas.DataFrame:
    """Returns a row for each station and step."""
    return _create_frame(client.list_station_kpis(start, end, step=step), "from", "to")


def write_parquet(
    client: Client,
    path: Union[str, "os.PathLike[str]"],
    start: Instant,
    end: Instant,
    *,
    sensor: Optional[str] = None,
) -> None:
    """Writes the rows of fetch_readings, with one row group in memory at a time.

    `path` is replaced only once the export is complete.
    """
    # The data frames work without it.
    import pyarrow.parquet

    schema = pyarrow.Schema.from_pandas(_create_reading_frame([]), preserve_index=False)
    readings = client.iterate_readings(start, end, sensor=sensor)
    partial_path = f"{os.fspath(path)}.partial"
    with pyarrow.parquet.ParquetWriter(
        partial_path, schema, compression="zstd"
    ) as writer:
        while group := list(itertools.islice(readings, _ROW_GROUP_SIZE)):
            frame = _create_reading_frame(group)
            writer.write_table(pyarrow.Table.from_pandas(frame, schema, False))
    os.replace(partial_path, path)
