import {
  type Area,
  containsPoint,
  overlapsBounds,
  type PlantGeometry,
  type Point,
} from "./plant_geometry";
import { STATUSES } from "./statuses";
import type { Viewport } from "./viewport";

const MIN_LINK_PITCH_PIXELS = 10;
const MIN_NAME_PITCH_PIXELS = 50;
const MIN_AREA_NAME_PIXELS = 50;
const DOWN_INDEX = STATUSES.findIndex(({ name }) => name === "down");
// Drawn flat, so that the stations stand out.
const TRANSPORT_TYPES = new Set(["conveyor", "transfer", "agv"]);
const TEXT_COLOR = "#1f2933";
const LINE_COLOR = "#b6bfca";
const SELECTION_COLOR = "#0b57d0";

/** The statuses of one GET /v1/map. */
export interface MapState {
  /** For each object, its index in STATUSES. */
  statusIndexes: Uint8Array;
  /** For each area and status, the number of objects. */
  areaCounts: number[][];
}

export function createMapState(
  geometry: PlantGeometry,
  letters: string,
): MapState {
  const allLetters = STATUSES.map((status) => status.letter).join("");
  const statusIndexes = new Uint8Array(letters.length);
  const areaCounts = geometry.areas.map(() => STATUSES.map(() => 0));
  for (let index = 0; index < letters.length; ++index) {
    statusIndexes[index] = allLetters.indexOf(letters[index]);
    ++areaCounts[geometry.objects[index].area][statusIndexes[index]];
  }
  return { statusIndexes, areaCounts };
}

/** Draws one frame. */
export class MapRenderer {
  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly geometry: PlantGeometry,
    private readonly viewport: Viewport,
    private readonly state: MapState,
  ) {}

  drawMap(selectedObject?: Point): void {
    const { context, geometry, viewport } = this;
    const visibleBounds = viewport.visibleBounds;
    const visibleObjects: number[] = [];
    context.font = "11px system-ui, sans-serif";
    geometry.areas.forEach((area, areaIndex) => {
      if (!overlapsBounds(area.bounds, visibleBounds)) return;
      this.drawArea(area, this.state.areaCounts[areaIndex]);
      if (!viewport.showsObjects) return;
      for (const index of area.objectIndexes) {
        if (containsPoint(visibleBounds, geometry.objects[index])) {
          visibleObjects.push(index);
        }
      }
    });
    if (viewport.pitch >= MIN_LINK_PITCH_PIXELS) this.drawLinks(visibleObjects);
    this.drawObjects(visibleObjects);
    if (viewport.pitch >= MIN_NAME_PITCH_PIXELS) this.drawNames(visibleObjects);
    if (selectedObject) this.drawSelection(selectedObject);
  }

  private get objectSize(): number {
    return Math.round(Math.min(0.55 * this.viewport.pitch, 26));
  }

  private drawArea({ name, bounds, objectIndexes }: Area, counts: number[]) {
    const { context, viewport } = this;
    const { x, y } = viewport.convertToPixels({
      x: bounds.left,
      y: bounds.top,
    });
    const width = (bounds.right - bounds.left) * viewport.scale.x;
    const height = (bounds.bottom - bounds.top) * viewport.scale.y;
    context.fillStyle = "#ffffff90";
    context.fillRect(x, y, width, height);
    context.strokeStyle = LINE_COLOR;
    context.strokeRect(x, y, width, height);
    const hasName = width >= MIN_AREA_NAME_PIXELS && height >= 24;
    if (hasName) {
      context.fillStyle = TEXT_COLOR;
      context.textAlign = "left";
      const baseline = viewport.showsObjects ? y - 3 : y + 14;
      context.fillText(name, x + 4, baseline, width - 8);
    }
    if (viewport.showsObjects) return;
    // A stacked bar of the statuses fills the area.
    const nameHeight = hasName ? 20 : 0;
    let left = x;
    counts.forEach((count, status) => {
      const barWidth = (width * count) / objectIndexes.length;
      context.fillStyle = STATUSES[status].color;
      context.fillRect(left, y + nameHeight, barWidth, height - nameHeight);
      left += barWidth;
    });
    // A few stopped objects are too narrow to see in the bar.
    const downCount = counts[DOWN_INDEX];
    if (!hasName || downCount === 0 || height < 44) return;
    const label = `${downCount} down`;
    const labelWidth = context.measureText(label).width + 8;
    context.fillStyle = STATUSES[DOWN_INDEX].color;
    context.fillRect(x + 3, y + height - 19, labelWidth, 16);
    context.fillStyle = "white";
    context.fillText(label, x + 7, y + height - 7);
  }

  private drawLinks(indexes: number[]): void {
    const { context, geometry, viewport } = this;
    const visibleBounds = viewport.visibleBounds;
    context.beginPath();
    for (const index of indexes) {
      const object = geometry.objects[index];
      const from = viewport.convertToPixels(object);
      for (const next of object.next.map((peer) => geometry.objects[peer])) {
        // Links to distant areas would cover the objects in between.
        if (next.area !== object.area && !containsPoint(visibleBounds, next)) {
          continue;
        }
        const to = viewport.convertToPixels(next);
        context.moveTo(from.x, from.y);
        context.lineTo(to.x, to.y);
      }
    }
    context.strokeStyle = LINE_COLOR;
    context.stroke();
  }

  private drawObjects(indexes: number[]): void {
    const { context, geometry, viewport, objectSize: size } = this;
    STATUSES.forEach(({ color }, status) => {
      context.fillStyle = color;
      for (const index of indexes) {
        if (this.state.statusIndexes[index] !== status) continue;
        const object = geometry.objects[index];
        const { x, y } = viewport.convertToPixels(object);
        const height = TRANSPORT_TYPES.has(object.type) ? size >> 1 : size;
        // Whole pixels need no antialiasing.
        context.fillRect(
          (x - size / 2) | 0,
          (y - height / 2) | 0,
          size,
          height,
        );
      }
    });
  }

  private drawNames(indexes: number[]): void {
    const { context, geometry, viewport } = this;
    context.fillStyle = TEXT_COLOR;
    context.textAlign = "center";
    const maxWidth = viewport.scale.x * geometry.spacing - 6;
    for (const object of indexes.map((index) => geometry.objects[index])) {
      const { x, y } = viewport.convertToPixels(object);
      // A longer name would be condensed until it is illegible.
      if (context.measureText(object.name).width > 1.5 * maxWidth) continue;
      context.fillText(object.name, x, y + 28, maxWidth);
    }
  }

  private drawSelection(object: Point): void {
    const { context, objectSize } = this;
    const { x, y } = this.viewport.convertToPixels(object);
    context.beginPath();
    context.arc(x, y, 0.7 * objectSize + 4, 0, 2 * Math.PI);
    context.strokeStyle = SELECTION_COLOR;
    context.lineWidth = 3;
    context.stroke();
    context.lineWidth = 1;
  }
}
