import type { Area, Bounds, PlantGeometry, Point } from "./plant_geometry";

// The on-screen length of a median link at the highest zoom.
const MAX_PITCH_PIXELS = 130;
// Below this length the map shows areas, which bounds the work of a frame.
const MIN_OBJECT_PITCH_PIXELS = 7;
// The most that the overview stretches one axis against the other.
const MAX_STRETCH = 12;
const MARGIN_PIXELS = 56;
const NAME_COLUMN_PIXELS = 84;

/**
 * Maps meters to CSS pixels. The overview stretches the plant to fill the
 * canvas; the two scales converge as the zoom grows.
 */
export class Viewport {
  width = 1;
  height = 1;
  scale: Point = { x: 1, y: 1 };
  private zoom = 1;
  private center: Point = { x: 0, y: 0 };

  constructor(public geometry: PlantGeometry) {
    this.showBounds(geometry.bounds);
  }

  get pitch(): number {
    return Math.min(this.scale.x, this.scale.y) * this.geometry.spacing;
  }

  /** The width that each area's rectangle has on its left for its name. */
  get nameColumnWidth(): number {
    return this.geometry.hasStackedAreas ? NAME_COLUMN_PIXELS : 0;
  }

  get showsObjects(): boolean {
    return this.pitch >= MIN_OBJECT_PITCH_PIXELS;
  }

  get visibleBounds(): Bounds {
    const first = this.convertToMeters({ x: 0, y: 0 });
    const last = this.convertToMeters({ x: this.width, y: this.height });
    return { left: first.x, top: first.y, right: last.x, bottom: last.y };
  }

  convertToPixels({ x, y }: Point): Point {
    return {
      x: (x - this.center.x) * this.scale.x + this.centerPixelX,
      y: (y - this.center.y) * this.scale.y + this.height / 2,
    };
  }

  convertToMeters({ x, y }: Point): Point {
    return {
      x: (x - this.centerPixelX) / this.scale.x + this.center.x,
      y: (y - this.height / 2) / this.scale.y + this.center.y,
    };
  }

  getAreaRectangle({ bounds }: Area): DOMRect {
    const { x, y } = this.convertToPixels({ x: bounds.left, y: bounds.top });
    return new DOMRect(
      x - this.nameColumnWidth,
      y,
      (bounds.right - bounds.left) * this.scale.x + this.nameColumnWidth,
      (bounds.bottom - bounds.top) * this.scale.y,
    );
  }

  setSize(width: number, height: number): void {
    this.width = width;
    this.height = height;
    this.setZoom(this.zoom);
  }

  panByPixels(x: number, y: number): void {
    this.center.x -= x / this.scale.x;
    this.center.y -= y / this.scale.y;
  }

  /** Keeps the plant fixed under the pixel `anchor`. */
  zoomByFactor(
    factor: number,
    anchor: Point = { x: this.width / 2, y: this.height / 2 },
  ): void {
    const position = this.convertToMeters(anchor);
    this.setZoom(this.zoom * factor);
    const moved = this.convertToPixels(position);
    this.panByPixels(anchor.x - moved.x, anchor.y - moved.y);
  }

  showBounds(bounds: Bounds): void {
    this.center = {
      x: (bounds.left + bounds.right) / 2,
      y: (bounds.top + bounds.bottom) / 2,
    };
    const overview = this.computeOverviewScale();
    const fitted = this.computeFittingScale(bounds);
    const maxScale = MAX_PITCH_PIXELS / this.geometry.spacing;
    // An axis that fits at the highest scale does not limit the zoom.
    const zooms = (["x", "y"] as const).map((axis) =>
      fitted[axis] < maxScale ? fitted[axis] / overview[axis] : Infinity,
    );
    this.setZoom(Math.min(...zooms));
  }

  private get centerPixelX(): number {
    return (this.width + this.nameColumnWidth) / 2;
  }

  private computeFittingScale(bounds: Bounds): Point {
    return {
      x:
        Math.max(1, this.width - MARGIN_PIXELS - this.nameColumnWidth) /
        (bounds.right - bounds.left),
      y:
        Math.max(1, this.height - MARGIN_PIXELS) / (bounds.bottom - bounds.top),
    };
  }

  private computeOverviewScale(): Point {
    const { x, y } = this.computeFittingScale(this.geometry.bounds);
    return { x: Math.min(x, y * MAX_STRETCH), y: Math.min(y, x * MAX_STRETCH) };
  }

  private setZoom(zoom: number): void {
    const { x, y } = this.computeOverviewScale();
    const maxScale = MAX_PITCH_PIXELS / this.geometry.spacing;
    this.zoom = Math.max(1, Math.min(zoom, maxScale / Math.min(x, y)));
    this.scale = {
      x: Math.min(x * this.zoom, maxScale),
      y: Math.min(y * this.zoom, maxScale),
    };
  }
}
