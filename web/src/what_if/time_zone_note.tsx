import type { VNode } from "preact";
import { useResource } from "../data/use_resource";

/** Names the time zone in which the server reads a clock time. */
export function TimeZoneNote(props: { revision: number }): VNode | null {
  const plant = useResource<{ calendars?: { time_zone?: string }[] }>(
    `v1/plant?revision=${props.revision}`,
  ).data;
  if (!plant) return null;
  const zones = new Set(
    plant.calendars?.map(({ time_zone = "UTC" }) => time_zone),
  );
  return (
    <p class="note time-zone">
      Clock times are in {[...zones].join(" or ") || "UTC"}
      {zones.size > 1 && ", as in the calendar that most objects follow"}.
    </p>
  );
}
