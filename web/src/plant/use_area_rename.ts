import { useLayoutEffect, useRef } from "preact/hooks";
import { replaceLocation } from "../common/location";
import type { Area, PlantGeometry } from "./plant_geometry";

/** Returns the name of the only area of `after` with objects of `area`, if it is new. */
function findNewName(
  area: Area,
  before: PlantGeometry,
  after: PlantGeometry,
): string | undefined {
  const names = new Set(
    area.objectIndexes.flatMap((formerIndex) => {
      const index = after.objectIndexes.get(before.objects[formerIndex].name);
      return index === undefined
        ? []
        : after.areas[after.objects[index].area].name;
    }),
  );
  const [name] = names;
  const isNew = before.areas.every((entry) => entry.name !== name);
  return names.size === 1 && isNew ? name : undefined;
}

/** Moves the selection of the area `name` to its name in a new `geometry`. */
export function useAreaRename(geometry: PlantGeometry, name?: string): void {
  const previousGeometry = useRef(geometry);
  useLayoutEffect(() => {
    const before = previousGeometry.current;
    previousGeometry.current = geometry;
    const isSelected = (entry: Area): boolean => entry.name === name;
    const area = before.areas.find(isSelected);
    if (!area || geometry.areas.some(isSelected)) return;
    const newName = findNewName(area, before, geometry);
    if (newName) replaceLocation({ name: newName });
  }, [geometry]);
}
