import { useMemo, useRef } from "preact/hooks";
import { useLocation } from "../common/location";
import type { InsertedObject, Layout, MapAnswer } from "../data/types";
import { type Resource, useResource } from "../data/use_resource";
import { NameIndex } from "./names";
import { createGeometry, type PlantGeometry } from "./plant_geometry";
import { type TimeSelection, useInstant } from "./time_selection";

const MAP_POLL_INTERVAL_MS = 2000;

export interface Plant {
  geometry: PlantGeometry;
  names: NameIndex;
}

/** Returns the plant, with the objects that are inserted at `selection`. */
export function usePlant(
  selection: TimeSelection,
  hasStatus: boolean,
): { plant: Resource<Plant>; map: Resource<MapAnswer> } {
  const { view } = useLocation();
  const layout = useResource<Layout>("v1/layout");
  const map = useInstant<MapAnswer>(
    hasStatus && view === "plant" ? "v1/map" : undefined,
    selection,
    MAP_POLL_INTERVAL_MS,
    { detail: "full" },
  );
  // The other views need only the names, which do not justify polling the map.
  const unpolledMap = useResource<MapAnswer>(
    view === "plant" ? undefined : "v1/map?detail=full",
    { revision: view },
  );
  const inserted = useRef<InsertedObject[]>([]);
  const answer = map.data ?? unpolledMap.data;
  if (answer) inserted.current = answer.inserted_objects ?? [];
  const insertionKey = JSON.stringify(inserted.current, ["name", "next"]);
  const data = useMemo(() => {
    const geometry =
      layout.data && createGeometry(layout.data, inserted.current);
    return geometry && { geometry, names: new NameIndex(geometry) };
  }, [layout.data, insertionKey]);
  return { plant: { ...layout, data }, map };
}
