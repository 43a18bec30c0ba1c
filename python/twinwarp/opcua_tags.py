"""Reads the tag map of the OPC UA bridge."""

import csv
from pathlib import Path
from typing import Collection, NamedTuple

from asyncua import ua


class Tag(NamedTuple):
    #: A NodeId in its text form.
    node: str
    sensor: str


def read_tag_map(path: Path, known_sensors: Collection[str]) -> list[Tag]:
    """Raises ValueError with the line of the first invalid row."""
    lines = path.read_text(encoding="utf-8-sig").splitlines() or [""]
    # A NodeId has a semicolon, so only the header shows the delimiter.
    delimiter = next((x for x in ",;\t" if x in lines[0]), ",")
    reader = csv.reader(lines, delimiter=delimiter)
    header = [name.strip().lower() for name in next(reader, [])]
    if not {"tag", "sensor"} <= set(header):
        raise ValueError(f"{path}: the header {header} lacks `tag` or `sensor`")
    tags: dict[str, Tag] = {}
    for row in reader:
        location = f"{path}, line {reader.line_num}"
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
