"""The dashboard with the 60,000 objects of the reference plant."""

import pytest

from local_cluster import parse_time, run_twinwarp
from support.api_contract import SECOND, ApiClient
from support.browser import PAGE_SIZE
from support.dashboard_support import DOWN_COLOR, READ_PIXELS_SCRIPT

# Points at each block of 3 by 3 pixels in the color, and returns the tooltips.
LIST_MARKED_AREAS_SCRIPT = (
    READ_PIXELS_SCRIPT
    + """
const { left, top } = canvas.getBoundingClientRect();
const offsets = [-width, 0, width].flatMap((row) => [row - 1, row, row + 1]);
const names = new Set();
for (let index = 0; index < pixels.length; ++index) {
  if (!offsets.every((offset) => pixels[index + offset] === arguments[1])) continue;
  canvas.dispatchEvent(new PointerEvent("pointermove", {
    clientX: left + (index % width), clientY: top + Math.floor(index / width),
  }));
  names.add(canvas.title);
}
return [...names].filter(Boolean);
"""
)


@pytest.fixture(scope="module")
def api(start_module_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("plant") / "plant.json"
    run_twinwarp("generate", "--seed", 1, "--output", path)
    options = ("--forecast-horizon=0s", "--memory-budget=2GiB")
    return ApiClient(start_module_cluster(*options, plant=path, node_count=1))


@pytest.fixture(scope="module")
def stoppage(api):
    """Stops one station in every other area. Returns the time and the areas."""
    layout = api.get_json("/v1/layout")
    objects = layout["objects"]
    assert len(objects) >= 60_000
    stations = {x["area"]: x["name"] for x in objects if x["type"] == "station"}
    changes = [{"object": x, "stop_for": "1h"} for x in list(stations.values())[::2]]
    response = api.send_request("POST", "/v1/changes", {"changes": changes})
    api.cluster.wait_for_commit(parse_time(response.json["time"]) + SECOND)
    # The page's times have millisecond precision.
    time = api.get_json("/v1/commit")["commit_point"][:23] + "Z"
    letters = api.get_json("/v1/map", at=time)["statuses"]
    areas = {x["area"] for x, letter in zip(objects, letters) if letter == "d"}
    assert len(changes) <= len(areas) < len(layout["areas"])
    return time, {layout["areas"][area] for area in areas}


@pytest.mark.parametrize("size", [(1024, 560), PAGE_SIZE], ids=str)
def test_every_area_with_a_down_station_is_marked(api, stoppage, browser, size):
    time, expected_areas = stoppage
    browser.set_page_size(*size)
    browser.open_page(f"{api.cluster.url}/#plant?at={time}")
    browser.find_element(".map.committed")
    areas = browser.run_script(LIST_MARKED_AREAS_SCRIPT, ".map canvas", DOWN_COLOR)
    assert set(areas) == expected_areas
