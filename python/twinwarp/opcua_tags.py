"""Reads the tag map of the OPC UA bridge."""

import codecs
import csv
import re
from pathlib import Path
from typing import Collection, Iterator, NamedTuple

from asyncua import ua


_NODE_ID_PATTERN = re.compile(r"(^|[,;\t\" ])(nsu?=[^;]*;[isgb]|i|s)=")


class Tag(NamedTuple):
    #: A NodeId in its text form.
    node: str
    sensor: str


def _read_lines(path: Path) -> list[str]:
    data = path.read_bytes()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        text = data.decode("utf-16" if is_utf16 else "utf-8-sig")
    except UnicodeDecodeError:
        text = data.decode("cp1252", errors="replace")
    return [line + "\n" for line in re.split("\r\n|\r|\n", text)]


def _find_header(path: Path, lines: list[str]) -> tuple[int, str]:
    """Returns its index and delimiter. Title rows may precede it."""
    for index, line in enumerate(lines):
        # A NodeId has a semicolon, so only the header shows the delimiter.
        for delimiter in ",;\t":
            names = next(csv.reader([line], delimiter=delimiter))
            if {"tag", "sensor"} <= {name.strip().lower() for name in names}:
                return index, delimiter
        if _NODE_ID_PATTERN.search(line):
            break
    raise ValueError(f"{path}: the header lacks `tag` or `sensor`")


def _iterate_rows(path: Path) -> Iterator[tuple[str, list[str]]]:
    """Yields the location and the cells of the header and of each later row."""
    lines = _read_lines(path)
    header_index, delimiter = _find_header(path, lines)
    lines = lines[header_index:]
    reader = csv.reader(lines, delimiter=delimiter, strict=True)
    while (index := reader.line_num) < len(lines):
        location = f"{path}, line {header_index + index + 1}"
        try:
            row = next(reader)
        except csv.Error as error:
            raise ValueError(
                f"{location}: misplaced quotation mark: {error}"
            ) from error
        if any(map(_NODE_ID_PATTERN.search, lines[index + 1 : reader.line_num])):
            raise ValueError(f"{location}: a quotation mark encloses later rows")
        yield location, row


def read_tag_map(path: Path, known_sensors: Collection[str]) -> list[Tag]:
    """Raises ValueError with the line of the first invalid row."""
    rows = _iterate_rows(path)
    _, names = next(rows)
    header = [name.strip().lower() for name in names]
    if header.count("tag") > 1 or header.count("sensor") > 1:
        raise ValueError(f"{path}: the header {header} repeats `tag` or `sensor`")
    tags: dict[str, Tag] = {}
    for location, row in rows:
        if any(cell.strip() for cell in row[len(header) :]):
            raise ValueError(f"{location}: more cells than columns; quote the tag")
        cells = dict(zip(header, map(str.strip, row)))
        tag = Tag(cells.get("tag", ""), cells.get("sensor", ""))
        if not tag.sensor:
            continue
        try:
            ua.NodeId.from_string(tag.node)
        except ua.UaError as error:
            raise ValueError(f"{location}: tag={tag.node!r} is no NodeId") from error
        if tag.sensor not in known_sensors:
            raise ValueError(f"{location}: sensor={tag.sensor!r} is not in the plant")
        if tags.setdefault(tag.sensor, tag) != tag:
            raise ValueError(f"{location}: sensor={tag.sensor!r} has two tags")
    if not tags:
        raise ValueError(f"{path}: no row has a sensor")
    return list(tags.values())


def resolve_node(text: str, namespaces: list[str]) -> ua.NodeId:
    """A namespace that the server lacks gives the null NodeId, which it refuses."""
    node = ua.NodeId.from_string(text)
    uri = getattr(node, "NamespaceUri", None)
    if uri is None:
        return node
    if uri not in namespaces:
        return ua.NodeId()
    return ua.NodeId(node.Identifier, namespaces.index(uri), node.NodeIdType)
