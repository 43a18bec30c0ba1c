import type { VNode } from "preact";
import { Table, Tiles } from "../common/components";
import { PlantLink } from "../common/links";
import type { ScenarioResult, SearchAnswer } from "../data/types";
import { formatProbabilityInterval, formatRunCount } from "./result_answers";
import { IntervalCell } from "./result_tables";

const MAX_ROW_COUNT = 20;

function SearchTile(props: { search: SearchAnswer; runCount: number }): VNode {
  const { search, runCount } = props;
  const isFound = search.value !== null;
  const runs = formatRunCount(search.probability, runCount);
  const verdict = isFound && !search.is_confirmed ? "; not confirmed" : "";
  return (
    <Tiles
      values={[
        [
          "Least costly value",
          isFound ? String(search.value) : "none in this range",
          `${isFound ? "it" : "the costliest"} meets the target in ${runs} with fresh seeds; ${formatProbabilityInterval(search)}${verdict}`,
        ],
      ]}
    />
  );
}

/** Shows the answer of a search or of a sensitivity analysis, if there is one. */
export function StudyAnswer(props: { result: ScenarioResult }): VNode | null {
  const { search, sensitivity, replication_count: runCount } = props.result;
  if (search) return <SearchTile search={search} runCount={runCount} />;
  if (!sensitivity) return null;
  const candidateCount = sensitivity.filter((x) => x.may_be_best).length;
  return (
    <>
      {candidateCount > 1 && (
        <p class="note">
          These runs do not separate {candidateCount} objects; any of them may
          be the best.
        </p>
      )}
      <Table
        columns={["Object", "Jobs gained", "Replications", "May be best"]}
        rows={sensitivity
          .slice(0, MAX_ROW_COUNT)
          .map((entry) => [
            <PlantLink kind="object" name={entry.object} />,
            <IntervalCell kpi="job_count" interval={entry.gain} isDifference />,
            `${entry.replication_count}${entry.is_confirmed ? ", with fresh seeds" : ""}`,
            entry.may_be_best ? "yes" : "no",
          ])}
      />
    </>
  );
}
