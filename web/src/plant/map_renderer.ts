import { getStatusColor, STATUSES } from "../common/statuses";
import type { MapState } from "./map_state";
import {
  type Area,
  containsPoint,
  overlapsBounds,
  type PlantGeometry,
  type Point,
} from "./plant_geometry";
import type { Viewport } from "./viewport";

const MIN_LINK_PITCH_PIXELS = 10;
const MIN_NAME_PITCH_PIXELS = 36;
const MIN_AREA_NAME_PIXELS = 40;
const MIN_HEADER_AREA_HEIGHT_PIXELS = 24;
const MIN_TEXT_HEIGHT_PIXELS = 10;
// In the name column, a name can extend into the gaps between the areas.
const MIN_COLUMN_TEXT_HEIGHT_PIXELS = 6;
const MAX_UNLABELED_MARK_PIXELS = 30;
const MARK_HEIGHT_PIXELS = 15;
const MIN_MARK_PIXELS = 5;
// Drawn flat, so that the stations stand out.
const TRANSPORT_TYPES = new Set(["conveyor", "transfer", "agv"]);
const TEXT_COLOR = "#1f2933";
const LINE_COLOR = "#b6bfca";
const DOWN_COLOR = getStatusColor("down");
const SELECTION_COLOR = "#0b57d0";

/** Draws one frame. */
export class MapRenderer {
  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly geometry: PlantGeometry,
    private readonly viewport: Viewport,
    private readonly state?: MapState,
  ) {}

  drawMap(selectedObject?: Point): void {
    const { context, geometry, viewport } = this;
    const visibleBounds = viewport.visibleBounds;
    const visibleObjects: number[] = [];
    context.font = "11px system-ui, sans-serif";
    const visibleAreas: Area[] = [];
    geometry.areas.forEach((area, areaIndex) => {
      if (!overlapsBounds(area.bounds, visibleBounds)) return;
      visibleAreas.push(area);
      this.drawArea(area, this.state?.areaCounts[areaIndex] ?? []);
      if (!viewport.showsObjects) return;
      for (const index of area.objectIndexes) {
        if (containsPoint(visibleBounds, geometry.objects[index])) {
          visibleObjects.push(index);
        }
      }
    });
    if (viewport.pitch >= MIN_LINK_PITCH_PIXELS) this.drawLinks(visibleObjects);
    this.drawObjects(visibleObjects);
    this.drawNames(visibleObjects);
    for (const area of visibleAreas) this.drawAreaName(area);
    // Drawn last, so that an overlapping area cannot cover a mark.
    this.state?.areaDownCounts.forEach((downCount, areaIndex) => {
      if (downCount > 0)
        this.drawDownMark(geometry.areas[areaIndex], downCount);
    });
    if (selectedObject) this.drawSelection(selectedObject);
  }

  private get objectSize(): number {
    return Math.round(Math.min(0.55 * this.viewport.pitch, 26));
  }

  private drawArea(area: Area, counts: number[]): void {
    const { context, viewport } = this;
    const { x, y, width, height } = viewport.getAreaRectangle(area);
    context.fillStyle = "#ffffffc0";
    context.fillRect(x, y, width, height);
    context.strokeStyle = LINE_COLOR;
    context.strokeRect(x, y, width, height);
    if (viewport.showsObjects) return;
    // A stacked bar of the statuses fills what the name leaves of the area.
    const { nameColumnWidth } = viewport;
    const hasHeader =
      nameColumnWidth === 0 &&
      width >= MIN_AREA_NAME_PIXELS &&
      height >= MIN_HEADER_AREA_HEIGHT_PIXELS;
    const headerHeight = hasHeader ? Math.min(20, height / 2 + 4) : 0;
    let left = x + nameColumnWidth;
    counts.forEach((count, status) => {
      const barWidth =
        ((width - nameColumnWidth) * count) / area.objectIndexes.length;
      context.fillStyle = STATUSES[status].color;
      context.fillRect(left, y + headerHeight, barWidth, height - headerHeight);
      left += barWidth;
    });
  }

  /** The name is inside the rectangle, where it cannot seem to name another. */
  private drawAreaName(area: Area): void {
    const { context, viewport } = this;
    const { x, y, right, bottom } = viewport.getAreaRectangle(area);
    const [left, top] = [Math.max(x, 0), Math.max(y, 0)];
    const width = Math.min(right - left, viewport.nameColumnWidth || Infinity);
    const minHeight =
      viewport.nameColumnWidth > 0
        ? MIN_COLUMN_TEXT_HEIGHT_PIXELS
        : MIN_TEXT_HEIGHT_PIXELS;
    if (width < MIN_AREA_NAME_PIXELS || bottom - top < minHeight) return;
    const baseline = top + Math.min(13, (bottom - top) / 2 + 4);
    context.textAlign = "left";
    // The outline keeps the name legible on a bar or on objects.
    context.strokeStyle = "#ffffffc0";
    context.lineJoin = "round";
    context.lineWidth = 3;
    context.strokeText(area.name, left + 4, baseline, width - 8);
    context.lineWidth = 1;
    context.fillStyle = TEXT_COLOR;
    context.fillText(area.name, left + 4, baseline, width - 8);
  }

  /** A few stopped objects are too small to see, so their area is marked. */
  private drawDownMark(area: Area, downCount: number): void {
    const { context, viewport } = this;
    const { x, y, right, bottom, width, height } =
      viewport.getAreaRectangle(area);
    if (viewport.showsObjects || viewport.nameColumnWidth > 0) {
      context.strokeStyle = DOWN_COLOR;
      context.lineWidth = 2;
      context.strokeRect(x, y, width, height);
      context.lineWidth = 1;
    }
    if (viewport.showsObjects) return;
    // The mark has the longest label that fits, and exists at every size.
    const barWidth = width - viewport.nameColumnWidth;
    const getLabelWidth = (text: string): number =>
      context.measureText(text).width + 6;
    const label = [`${downCount} down`, `${downCount}`].find(
      (text) =>
        height >= MIN_TEXT_HEIGHT_PIXELS && getLabelWidth(text) <= barWidth,
    );
    const markWidth = Math.max(
      MIN_MARK_PIXELS,
      label
        ? getLabelWidth(label)
        : Math.min(barWidth, MAX_UNLABELED_MARK_PIXELS),
    );
    const markHeight = Math.max(
      MIN_MARK_PIXELS,
      Math.min(height, MARK_HEIGHT_PIXELS),
    );
    context.fillStyle = DOWN_COLOR;
    context.fillRect(
      right - markWidth,
      bottom - markHeight,
      markWidth,
      markHeight,
    );
    context.fillStyle = "white";
    context.textAlign = "right";
    context.fillText(label ?? "", right - 3, bottom - markHeight / 2 + 4);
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
        if (this.state?.statusIndexes[index] !== status) continue;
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
    context.textAlign = "center";
    const maxWidth = viewport.scale.x * geometry.spacing - 6;
    const downIndexes = new Set(this.state?.downIndexes);
    for (const index of indexes) {
      const object = geometry.objects[index];
      const isDown = downIndexes.has(index);
      // A longer name would be condensed until it is illegible.
      const isFitting =
        viewport.pitch >= MIN_NAME_PITCH_PIXELS &&
        context.measureText(object.name).width <= 1.5 * maxWidth;
      if (!isFitting && !isDown) continue;
      const { x, y } = viewport.convertToPixels(object);
      context.fillStyle = TEXT_COLOR;
      context.fillText(
        object.name,
        x,
        y + this.objectSize / 2 + 12,
        isFitting ? maxWidth : undefined,
      );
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
