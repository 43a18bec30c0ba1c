import { encodePath } from "../data/api";
import type { ClusterStatus, Sensor } from "../data/types";
import { useResource } from "../data/use_resource";

/** The revision that the page shows, and the times of all revisions. */
export interface RevisionHistory {
  revision: number;
  versions: ClusterStatus["versions"];
}

/** `time` has the format of the server's responses. */
export function findRevision(
  versions: ClusterStatus["versions"],
  time: string,
): number {
  return Math.max(
    ...versions.map(({ after, revision = 0 }) =>
      after && after < time ? revision : 0,
    ),
  );
}

export function formatCatalogPath(object: string, revision: number): string {
  return encodePath`v1/objects/${object}/sensors?revision=${revision}`;
}

/**
 * Returns the unit that `sensor` of `object` had at `readingTime`, or undefined
 * while that is unknown. `sensor.unit` is that of `history.revision`.
 */
export function useReadingUnit(
  history: RevisionHistory,
  object: string,
  sensor: Pick<Sensor, "name" | "unit">,
  readingTime: string | undefined,
): string | undefined {
  const revision = readingTime
    ? findRevision(history.versions, readingTime)
    : history.revision;
  const isCurrent = revision === history.revision;
  // The names may have differed in `revision`.
  const path = formatCatalogPath(object, history.revision);
  const catalog = useResource<{ sensors: Sensor[] }>(
    isCurrent ? undefined : `${path}&unit_revision=${revision}`,
  );
  if (isCurrent) return sensor.unit;
  return catalog.data?.sensors.find(({ name }) => name === sensor.name)?.unit;
}
