"""Times the dashboard's start and its map frames in headless Chromium."""

import argparse
import json

from harness.client import MILLISECOND, get_time
from harness.deployment import add_deployment_options, open_deployment
from percentiles import compute_percentiles
from support.browser import start_browser

# Zooms from the whole plant to single objects and back, one step per frame.
# Reading a pixel waits for the rasterizer. Returns nanoseconds for each frame.
ZOOM_SCRIPT = """
const canvas = document.querySelector(".map canvas");
const { x, y, width, height } = canvas.getBoundingClientRect();
const durations = [];
for (let step = 0; step < 200; ++step) {
  await new Promise(requestAnimationFrame);
  const start = performance.now();
  canvas.dispatchEvent(new WheelEvent("wheel", {
    clientX: x + width / 2, clientY: y + height / 2, deltaY: step < 100 ? -22 : 22,
  }));
  canvas.getContext("2d").getImageData(0, 0, 1, 1);
  durations.push(Math.round(1e6 * (performance.now() - start)));
}
return durations;
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    options = parser.parse_args()
    with open_deployment(options) as deployment, start_browser() as browser:
        start = get_time()
        browser.open_page(deployment.endpoints.urls[0])
        browser.find_element(".map.committed")
        first_map_ms = (get_time() - start) // MILLISECOND
        durations = browser.driver.execute_script(ZOOM_SCRIPT)
    frame_ms = compute_percentiles(durations, MILLISECOND)
    print(json.dumps({"first_map_ms": first_map_ms, "frame_ms": frame_ms}))


if __name__ == "__main__":
    main()
