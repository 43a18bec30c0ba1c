"""A client that keeps applying edited plant files."""

import copy
import json
import random
from typing import Any

from harness.client import Client

# A renamed object or sensor alternates between its name and that with this suffix.
RENAME_SUFFIX = "~renamed"
_TWIN_SUFFIX = "~twin"
_MAX_EDITED_OBJECT_COUNT = 12


def get_base_name(name: str) -> str:
    return name.removesuffix(RENAME_SUFFIX)


class PlantEditor:
    """Each revision is the original plant with a random subset of fixed edits."""

    def __init__(
        self, client: Client, generator: random.Random, sensors: list[Any]
    ) -> None:
        """`sensors`, and their objects, are renamed and removed."""
        self._client = client
        self._generator = generator
        self._original = client.get_json("/v1/plant?revision=0")
        self._sensor_names = sorted({sensor["name"] for sensor in sensors})
        self._object_names = sorted({sensor["object"] for sensor in sensors})
        names = [entry["name"] for entry in self._original["objects"]]
        count = min(len(names), _MAX_EDITED_OBJECT_COUNT)
        self._edited_names = {*self._object_names, *generator.sample(names, count)}

    def apply_edit(self) -> None:
        """Leaves the outcome unknown if the node does not answer."""
        self._client.select_next_node()
        status = self._client.send_request("GET", "/v1/status")
        if status.status != 200:
            return
        revision = status.json["versions"][-1].get("revision", 0)
        current = self._client.send_request("GET", f"/v1/plant?revision={revision}")
        if current.status != 200:
            return
        path = f"/v1/plant?base_revision={revision}"
        reply = self._client.send_request("POST", path, self._draw_plant(current.json))
        # An earlier edit with an unknown outcome may have been applied meanwhile.
        if reply.is_decided and reply.status not in (200, 409):
            raise RuntimeError(f"POST {path}: status={reply.status} {reply.body!r}")

    def _draw_plant(self, current: Any) -> Any:
        plant = copy.deepcopy(self._original)
        for entry in list(plant["objects"]):
            if entry["name"] in self._edited_names and self._generator.random() < 0.5:
                self._edit_object(plant, entry)
        names = {entry["name"] for entry in plant["objects"]}
        removed_names = self._draw_subset(self._sensor_names)
        plant["sensors"] = [
            sensor
            for sensor in plant["sensors"]
            if sensor["object"] in names and sensor["name"] not in removed_names
        ]
        text = json.dumps(plant)
        for name in self._draw_subset(self._sensor_names + self._object_names):
            text = text.replace(json.dumps(name), json.dumps(name + RENAME_SUFFIX))
        plant = json.loads(text)
        for key in ("objects", "sensors"):
            old_names = {get_base_name(x["name"]): x["name"] for x in current[key]}
            for entry in plant[key]:
                old_name = old_names.get(get_base_name(entry["name"]), entry["name"])
                if old_name != entry["name"]:
                    entry["renamed_from"] = old_name
        return plant

    def _draw_subset(self, names: list[str]) -> list[str]:
        return [name for name in names if self._generator.random() < 0.3]

    def _edit_object(self, plant: Any, entry: Any) -> None:
        """Bypasses a conveyor, doubles a station or changes a capacity."""
        objects, name = plant["objects"], entry["name"]
        predecessors = [x for x in objects if x.get("next") == [name]]
        reference_count = json.dumps(objects).count(json.dumps(name)) - 1
        is_in_series = len(predecessors) == reference_count == 1
        if is_in_series and entry["type"] == "station":
            objects.append({**copy.deepcopy(entry), "name": name + _TWIN_SUFFIX})
            predecessors[0]["next"].append(name + _TWIN_SUFFIX)
        elif is_in_series and entry["type"] == "conveyor" and len(entry["next"]) == 1:
            objects.remove(entry)
            predecessors[0]["next"] = entry["next"]
        elif entry["type"] in ("buffer", "conveyor", "transfer"):
            entry["capacity"] = self._generator.randint(1, 8)
            entry.pop("initial_parts", None)
            entry.pop("batch_size", None)
