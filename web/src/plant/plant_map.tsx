import type { VNode } from "preact";
import { useEffect, useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { selectInPlant } from "../common/links";
import type { LayoutObject } from "../data/types";
import { MapRenderer } from "./map_renderer";
import type { MapState } from "./map_state";
import {
  type Area,
  computeBounds,
  containsPoint,
  type PlantGeometry,
  type Point,
} from "./plant_geometry";
import { Viewport } from "./viewport";

const MAX_CLICK_MOVEMENT_PIXELS = 4;
const HIT_RADIUS_PIXELS = 16;
// How many objects on each side of a selected one come into view.
const SELECTION_CONTEXT_COUNT = 3;

interface PlantMapProps {
  geometry: PlantGeometry;
  /** Absent while loading, when only the outlines of the areas are drawn. */
  state?: MapState;
  selectedArea?: Area;
  selectedObject?: LayoutObject;
}

/** Returns the object or else the area under the pointer. */
function findTarget(
  geometry: PlantGeometry,
  viewport: Viewport,
  { offsetX, offsetY }: MouseEvent,
): { kind: "object" | "area"; name?: string } {
  const areas = geometry.areas.filter((area) =>
    containsPoint(viewport.getAreaRectangle(area), { x: offsetX, y: offsetY }),
  );
  if (!viewport.showsObjects) return { kind: "area", name: areas.at(-1)?.name };
  let name: string | undefined;
  let minDistance = HIT_RADIUS_PIXELS;
  for (const index of areas.flatMap((area) => area.objectIndexes)) {
    const { x, y } = viewport.convertToPixels(geometry.objects[index]);
    const distance = Math.hypot(x - offsetX, y - offsetY);
    if (distance >= minDistance) continue;
    minDistance = distance;
    name = geometry.objects[index].name;
  }
  return name
    ? { kind: "object", name }
    : { kind: "area", name: areas.at(-1)?.name };
}

export function PlantMap(props: PlantMapProps): VNode {
  const { geometry, state, selectedArea, selectedObject } = props;
  const canvas = useRef<HTMLCanvasElement>(null);
  const viewport = useMemo(() => new Viewport(geometry), []);
  viewport.geometry = geometry;
  const dragStart = useRef<Point>({ x: 0, y: 0 });

  const drawFrame = (): void => {
    const context = canvas.current?.getContext("2d");
    if (!context) return;
    const { clientWidth, clientHeight } = context.canvas;
    viewport.setSize(clientWidth, clientHeight);
    // Setting the size also clears the canvas.
    context.canvas.width = clientWidth * devicePixelRatio;
    context.canvas.height = clientHeight * devicePixelRatio;
    context.scale(devicePixelRatio, devicePixelRatio);
    new MapRenderer(context, geometry, viewport, state).drawMap(selectedObject);
  };

  useLayoutEffect(() => {
    drawFrame();
    const observer = new ResizeObserver(drawFrame);
    if (canvas.current) observer.observe(canvas.current);
    return () => observer.disconnect();
  }, [geometry, state, selectedObject]);

  // Only a new selection moves the viewport; a new state does not.
  useEffect(() => {
    if (selectedArea) viewport.showBounds(selectedArea.bounds);
    if (
      selectedObject &&
      !(
        viewport.showsObjects &&
        containsPoint(viewport.visibleBounds, selectedObject)
      )
    ) {
      const margin = SELECTION_CONTEXT_COUNT * geometry.spacing;
      viewport.showBounds(computeBounds([selectedObject], margin));
    }
    drawFrame();
  }, [selectedArea?.name, selectedObject?.name]);

  const zoomMap = (factor: number, anchor?: Point): void => {
    const isSelectionVisible =
      selectedObject && containsPoint(viewport.visibleBounds, selectedObject);
    viewport.zoomByFactor(
      factor,
      anchor ??
        (isSelectionVisible
          ? viewport.convertToPixels(selectedObject)
          : undefined),
    );
    drawFrame();
  };

  const showPlant = (): void => {
    viewport.showBounds(geometry.bounds);
    selectInPlant("area");
    drawFrame();
  };

  return (
    <>
      <canvas
        ref={canvas}
        aria-label="Plant map"
        onWheel={(event) => {
          event.preventDefault();
          const anchor = { x: event.offsetX, y: event.offsetY };
          zoomMap(Math.exp(-event.deltaY / 400), anchor);
        }}
        onPointerDown={(event) => {
          event.currentTarget.setPointerCapture(event.pointerId);
          dragStart.current = { x: event.x, y: event.y };
        }}
        onPointerMove={(event) => {
          if (event.buttons === 0) {
            event.currentTarget.title =
              findTarget(geometry, viewport, event).name ?? "";
            return;
          }
          viewport.panByPixels(event.movementX, event.movementY);
          drawFrame();
        }}
        onClick={(event) => {
          const { x, y } = dragStart.current;
          const movement = Math.hypot(event.x - x, event.y - y);
          if (movement > MAX_CLICK_MOVEMENT_PIXELS) return;
          const { kind, name } = findTarget(geometry, viewport, event);
          selectInPlant(kind, name);
        }}
      />
      <div class="map-buttons">
        <button type="button" aria-label="Zoom in" onClick={() => zoomMap(2)}>
          +
        </button>
        <button
          type="button"
          aria-label="Zoom out"
          onClick={() => zoomMap(0.5)}
        >
          −
        </button>
        <button type="button" onClick={showPlant}>
          Whole plant
        </button>
      </div>
    </>
  );
}
