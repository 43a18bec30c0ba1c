import type { InsertedObject, Layout, LayoutObject } from "../data/types";

const DEFAULT_SPACING_METERS = 6;
const MAX_SPACING_SAMPLE_COUNT = 5000;

export interface Point {
  x: number;
  y: number;
}

export interface Bounds {
  left: number;
  top: number;
  right: number;
  bottom: number;
}

export interface Area {
  name: string;
  bounds: Bounds;
  objectIndexes: number[];
}

export interface PlantGeometry {
  revision: number;
  objects: LayoutObject[];
  objectIndexes: Map<string, number>;
  areas: Area[];
  types: string[];
  bounds: Bounds;
  /** The median length of a link. */
  spacing: number;
  /** Whether there are several areas, and none is beside another. */
  hasStackedAreas: boolean;
}

export function computeBounds(points: Point[], margin: number): Bounds {
  let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const { x, y } of points) {
    left = Math.min(left, x - margin);
    top = Math.min(top, y - margin);
    right = Math.max(right, x + margin);
    bottom = Math.max(bottom, y + margin);
  }
  return { left, top, right, bottom };
}

export function containsPoint(bounds: Bounds, { x, y }: Point): boolean {
  return (
    x >= bounds.left &&
    x <= bounds.right &&
    y >= bounds.top &&
    y <= bounds.bottom
  );
}

export function overlapsBounds(first: Bounds, second: Bounds): boolean {
  return (
    first.left <= second.right &&
    second.left <= first.right &&
    first.top <= second.bottom &&
    second.top <= first.bottom
  );
}

function estimateSpacing(objects: LayoutObject[]): number {
  const lengths = objects
    .slice(0, MAX_SPACING_SAMPLE_COUNT)
    .flatMap(({ x, y, next }) =>
      next.map((index) =>
        Math.hypot(objects[index].x - x, objects[index].y - y),
      ),
    )
    .filter((length) => length > 0)
    .sort((left, right) => left - right);
  return lengths[(lengths.length - 1) >> 1] ?? DEFAULT_SPACING_METERS;
}

/** Appends `inserted`, each shortly before its successor in the plant file. */
function appendInsertedObjects(
  { areas, objects }: Layout,
  inserted: InsertedObject[],
  spacing: number,
): LayoutObject[] {
  if (inserted.length === 0) return objects;
  const indexes = new Map(
    [...objects, ...inserted].map(({ name }, index) => [name, index]),
  );
  const successors = inserted.map(({ next }) => indexes.get(next[0]) ?? 0);
  return objects.concat(
    inserted.map(({ name, type, area }, index) => {
      let [successor, distance] = [successors[index], 1];
      for (; successor >= objects.length; ++distance) {
        successor = successors[successor - objects.length];
      }
      const { x, y } = objects[successor];
      return {
        name,
        type,
        area: areas.indexOf(area),
        x: x - (spacing * distance) / (distance + 1),
        y,
        next: [successors[index]],
      };
    }),
  );
}

function areAreasStacked(areas: Area[]): boolean {
  const bounds = areas
    .map((area) => area.bounds)
    .sort((left, right) => left.top - right.top);
  return (
    bounds.length > 1 &&
    bounds.slice(1).every(({ top }, index) => top >= bounds[index].bottom)
  );
}

export function createGeometry(
  layout: Layout,
  inserted: InsertedObject[],
): PlantGeometry {
  const spacing = estimateSpacing(layout.objects);
  const objects = appendInsertedObjects(layout, inserted, spacing);
  const members = layout.areas.map((): number[] => []);
  const objectIndexes = new Map<string, number>();
  objects.forEach((object, index) => {
    members[object.area].push(index);
    objectIndexes.set(object.name, index);
  });
  const areas = layout.areas.map((name, area) => ({
    name,
    objectIndexes: members[area],
    bounds: computeBounds(
      members[area].map((index) => objects[index]),
      0.7 * spacing,
    ),
  }));
  return {
    revision: layout.revision ?? 0,
    objects,
    objectIndexes,
    spacing,
    types: [...new Set(objects.map((object) => object.type))].sort(),
    bounds: computeBounds(objects, spacing),
    areas,
    hasStackedAreas: areAreasStacked(areas),
  };
}
