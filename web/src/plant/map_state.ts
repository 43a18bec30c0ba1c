import { STATUSES } from "../common/statuses";
import type { LayoutObject, MapAnswer } from "../data/types";
import type { Area, PlantGeometry } from "./plant_geometry";

const ALL_LETTERS = STATUSES.map((status) => status.letter).join("");
// An object whose handler has failed is stopped too.
const DOWN_LETTERS = "df";
const STATION_TYPES = new Set(["station", "robot", "assembly", "inspection"]);
// These decide in an area without stations. A store may be empty in normal flow.
const MOVING_TYPES = new Set(["oven", "conveyor", "transfer", "agv"]);
const STALLED_LETTERS = `sb${DOWN_LETTERS}`;
// A running line has some waiting stations at every instant.
const MIN_STALLED_SHARE = 0.8;

/** An area in which most stations are starved, blocked or down. */
export interface StalledArea {
  area: Area;
  /** For each status, the number of stations. */
  stationCounts: number[];
}

/** The statuses of one GET /v1/map. */
export interface MapState {
  /** For each object, its index in STATUSES. */
  statusIndexes: Uint8Array;
  /** For each area and status, the number of objects. */
  areaCounts: number[][];
  /** The objects that are down or have failed. */
  downIndexes: number[];
  /** For each area, the number of those objects. */
  areaDownCounts: number[];
  stalledAreas: StalledArea[];
}

/** A robot without a successor belongs to a station, and is not one. */
function isStation({ type, next }: LayoutObject): boolean {
  return next.length > 0 && STATION_TYPES.has(type);
}

function isStalled({ stationCounts }: StalledArea): boolean {
  let [stalledCount, totalCount] = [0, 0];
  stationCounts.forEach((count, status) => {
    totalCount += count;
    if (STALLED_LETTERS.includes(ALL_LETTERS[status])) stalledCount += count;
  });
  return stalledCount / totalCount >= MIN_STALLED_SHARE;
}

export function createMapState(
  geometry: PlantGeometry,
  { statuses, inserted_objects = [], out_of_service_objects }: MapAnswer,
): MapState {
  const letters =
    statuses +
    inserted_objects
      .map(({ status }) => STATUSES.find(({ name }) => name === status)?.letter)
      .join("");
  const state: Omit<MapState, "stalledAreas"> = {
    statusIndexes: new Uint8Array(letters.length),
    areaCounts: geometry.areas.map(() => STATUSES.map(() => 0)),
    downIndexes: [],
    areaDownCounts: geometry.areas.map(() => 0),
  };
  const areas = geometry.areas.map((area) => ({
    area,
    stationCounts: STATUSES.map(() => 0),
  }));
  const areasWithStations = new Set(
    geometry.objects.filter(isStation).map(({ area }) => area),
  );
  const outOfServiceNames = new Set(out_of_service_objects);
  geometry.objects.forEach((object, index) => {
    const { area } = object;
    const isInService = !outOfServiceNames.has(object.name);
    const letter = isInService ? letters[index] : "x";
    const status = ALL_LETTERS.indexOf(letter);
    state.statusIndexes[index] = status;
    ++state.areaCounts[area][status];
    const isCounted = areasWithStations.has(area)
      ? isStation(object)
      : MOVING_TYPES.has(object.type);
    if (isInService && isCounted) ++areas[area].stationCounts[status];
    if (!DOWN_LETTERS.includes(letter)) return;
    state.downIndexes.push(index);
    ++state.areaDownCounts[area];
  });
  return { ...state, stalledAreas: areas.filter(isStalled) };
}
