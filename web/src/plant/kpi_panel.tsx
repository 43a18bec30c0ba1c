import type { VNode } from "preact";
import { BottleneckCandidates } from "../common/bottleneck_candidates";
import { StatusLabel, Table, Tiles } from "../common/components";
import {
  formatDuration,
  formatKpi,
  formatPercent,
  formatTimeRange,
  KPIS,
  MISSING_VALUE,
} from "../common/format";
import { PlantLink } from "../common/links";
import { ResourceCard } from "../common/resource_card";
import { STATUSES } from "../common/statuses";
import { UndeterminedList } from "../common/undetermined_list";
import type { KpiReport, Kpis } from "../data/types";
import { type TimeSelection, useInterval } from "./time_selection";

const POLL_INTERVAL_MS = 10_000;

/** `share` is undefined for the history of an earlier model version. */
function UnobservedNote({ share }: { share?: number | null }): VNode | null {
  if (share === undefined || share === 1) return null;
  return share === null ? (
    <p>
      <b class="badge warning">modeled</b> No sensor reports jobs, stops or
      verdicts here, so the figures are not measured.
    </p>
  ) : (
    <p>
      <b class="badge warning">
        {formatPercent(Math.floor(1000 * share) / 1000)} observed
      </b>{" "}
      The figures for the remaining time are modeled, not measured.
    </p>
  );
}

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
      <UnobservedNote share={kpis.observed_share} />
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
      <BottleneckCandidates names={kpis.bottleneck_candidates} />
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
            {!area && <UndeterminedList answer={report.data} />}
          </>
        )
      }
    </ResourceCard>
  );
}
