import type { VNode } from "preact";
import { StatusLabel, Table, Tiles } from "../common/components";
import {
  formatDuration,
  formatKpi,
  formatTimeRange,
  KPIS,
  MISSING_VALUE,
} from "../common/format";
import { PlantLink } from "../common/links";
import { ResourceCard } from "../common/resource_card";
import { STATUSES } from "../common/statuses";
import type { KpiReport, Kpis } from "../data/types";
import { type TimeSelection, useInterval } from "./time_selection";

const POLL_INTERVAL_MS = 10_000;

function KpiDetails({ kpis }: { kpis: Kpis }): VNode {
  return (
    <>
      {kpis.covered_seconds != null && (
        <p>
          <b class="badge warning">partial</b> The figures cover the{" "}
          {formatDuration(kpis.covered_seconds)} of this interval in which the
          area existed under this name.
        </p>
      )}
      <Tiles
        values={Object.keys(KPIS)
          .filter((name) => !name.endsWith("_share"))
          .map((name) => [KPIS[name].label, formatKpi(name, kpis[name])])}
      />
      <h3>Share of station time</h3>
      <Table
        rows={STATUSES.filter(({ name }) => `${name}_share` in KPIS).map(
          ({ name, color }) => [
            <StatusLabel name={name} />,
            <div class="share-bar">
              <div
                style={{
                  width: `${100 * (kpis[`${name}_share`] ?? 0)}%`,
                  background: color,
                }}
              />
            </div>,
            formatKpi(`${name}_share`, kpis[`${name}_share`]),
          ],
        )}
      />
      <p>
        <span class="note">Bottleneck</span>{" "}
        {kpis.bottleneck ? (
          <PlantLink kind="object" name={kpis.bottleneck} />
        ) : (
          MISSING_VALUE
        )}
      </p>
    </>
  );
}

export function KpiPanel(props: {
  area?: string;
  selection: TimeSelection;
}): VNode {
  const { area, selection } = props;
  const report = useInterval<KpiReport>("v1/kpis", selection, POLL_INTERVAL_MS);
  return (
    <ResourceCard title={area ?? "Whole plant"} resource={report}>
      {({ from, to, areas, plant }) =>
        area && !Object.hasOwn(areas, area) ? (
          <p class="error">The plant has no area of this name.</p>
        ) : (
          <>
            <p class="consistency">
              <b class="badge committed">committed</b>
              {formatTimeRange(from, to)}
            </p>
            <KpiDetails kpis={area ? areas[area] : plant} />
          </>
        )
      }
    </ResourceCard>
  );
}
