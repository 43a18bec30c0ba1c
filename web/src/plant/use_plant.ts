import { useMemo, useRef } from "preact/hooks";
import { useLocation } from "../common/location";
import type { ClusterStatus, Layout, MapAnswer } from "../data/types";
import { type Resource, useResource } from "../data/use_resource";
import { NameIndex } from "./names";
import { createGeometry, type PlantGeometry } from "./plant_geometry";
import { type TimeSelection, useInstant } from "./time_selection";

const MAP_POLL_INTERVAL_MS = 2000;

export interface Plant {
  geometry: PlantGeometry;
  names: NameIndex;
}

/** Returns the revision of the plant at `selection`. */
export function usePlant(
  selection: TimeSelection,
  status: ClusterStatus | undefined,
): { plant: Resource<Plant>; map: Resource<MapAnswer> } {
  const { view } = useLocation();
  const map = useInstant<MapAnswer>(
    status && view === "plant" ? "v1/map" : undefined,
    selection,
    MAP_POLL_INTERVAL_MS,
    { detail: "full" },
  );
  // The other views need only the names, which do not justify polling the map.
  const unpolledMap = useResource<MapAnswer>(
    view === "plant" ? undefined : "v1/map?detail=full",
    { revision: `${view} ${status?.revision ?? 0}` },
  );
  const answer = useRef<MapAnswer | undefined>(undefined);
  answer.current = map.data ?? unpolledMap.data ?? answer.current;
  const revision = (answer.current ?? status)?.revision ?? 0;
  const layout = useResource<Layout>(
    status && `v1/layout?revision=${revision}`,
  );
  const inserted = answer.current?.inserted_objects ?? [];
  const insertionKey = JSON.stringify(inserted, ["name", "next"]);
  // The previous revision stays, without statuses, until the layout arrives.
  const plant = useRef<Plant | undefined>(undefined);
  plant.current = useMemo(() => {
    if (!layout.data) return plant.current;
    const geometry = createGeometry(layout.data, inserted);
    return { geometry, names: new NameIndex(geometry) };
  }, [layout.data, insertionKey]);
  return {
    plant: { ...layout, data: plant.current },
    map: layout.data ? map : { error: layout.error },
  };
}
