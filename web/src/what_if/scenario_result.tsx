import type { VNode } from "preact";
import { ErrorMessage, Tiles } from "../common/components";
import { SelectField } from "../common/controls";
import { formatTimeRange } from "../common/format";
import { replaceParameters, useLocation } from "../common/location";
import { ResourceCard, ResourceView } from "../common/resource_card";
import { UndeterminedList } from "../common/undetermined_list";
import { formatQuery } from "../data/api";
import type { Scenario, ScenarioResult, Target } from "../data/types";
import {
  type Resource,
  type ResourceOptions,
  useResource,
} from "../data/use_resource";
import { ComparisonTable } from "./comparison";
import { DueOrderTable } from "./due_orders";
import { EarlyChangeNotice } from "./early_changes";
import { KpiChart } from "./kpi_chart";
import { listAnswers } from "./result_answers";
import { AreaTable, KpiTable } from "./result_tables";
import { StudyAnswer } from "./study_answers";
import { DepartureAnswer } from "./watched_bodies";

/** A scenario, or the rolling forecast, which has no request. */
type ResultSource = Pick<Scenario, "result"> & Partial<Scenario>;

function MissingAreaMessage({ area }: { area: string }): VNode {
  return <ErrorMessage message={`This result has no area named "${area}".`} />;
}

function ScopeDetails(props: {
  result: ScenarioResult;
  area: string;
  rankKpi?: string;
  target?: Target;
}): VNode {
  const { result, area } = props;
  // The forecast for `area` can be newer than the one that lists the areas.
  if (area && !Object.hasOwn(result.areas, area))
    return <MissingAreaMessage area={area} />;
  if (result.alternatives) return <ComparisonTable {...props} />;
  return (
    <>
      <div class="chart-grid">
        <KpiChart result={result} parameter="left" defaultKpi="jobs_per_hour" />
        <KpiChart
          result={result}
          parameter="right"
          defaultKpi="work_in_progress"
        />
      </div>
      <KpiTable
        scope={area ? result.areas[area] : result.plant}
        runCount={result.replication_count}
      />
    </>
  );
}

function ResultLabel(props: {
  result: ScenarioResult;
  requestedCount?: number;
  isDone: boolean;
}): VNode {
  const { from, to, replication_count: count } = props.result;
  const { requestedCount = count } = props;
  const { estimated_object_count: estimatedCount = 0 } = props.result;
  return (
    <p class="consistency">
      <b class="badge speculative">speculative</b>
      {count < requestedCount && !props.isDone && (
        <b class="badge warning">partial</b>
      )}
      {formatTimeRange(from, to)}; {count} of {requestedCount} replications
      {estimatedCount > 0 &&
        `; objects with estimated parameters: ${estimatedCount}`}
    </p>
  );
}

/** Shows the result in `resource`, which was fetched from `path`. */
export function ResultCards<T extends ResultSource>(props: {
  path: string;
  options: ResourceOptions<T>;
  resource: Resource<T>;
}): VNode | null {
  const { result, request, status } = props.resource.data ?? {};
  const { area: requestedArea = "" } = useLocation().parameters;
  const area = Object.hasOwn(result?.areas ?? {}, requestedArea)
    ? requestedArea
    : "";
  // A response has the time series of only one area.
  const areaResource = useResource<T>(
    area ? props.path + formatQuery({ area }) : undefined,
    props.options,
  );
  if (!result) return null;
  const resource = { ...props.resource, data: result };
  return (
    <>
      <ResourceCard title="Result" class="speculative" resource={resource}>
        {() => (
          <>
            <ResultLabel
              result={result}
              requestedCount={request?.replications}
              isDone={status === "done"}
            />
            {request && <EarlyChangeNotice request={request} result={result} />}
            <UndeterminedList answer={props.resource.data} />
            <StudyAnswer result={result} />
            {!result.alternatives && (
              <>
                <Tiles values={listAnswers(result, request?.target)} />
                {result.departures.map((departure) => (
                  <DepartureAnswer departure={departure} result={result} />
                ))}
              </>
            )}
            <p class="note">
              P10 to P90 is the range of single runs. Other ranges, bands and
              brackets are 95% confidence intervals of a mean. A bold difference
              excludes 0.
            </p>
            {area !== requestedArea && (
              <MissingAreaMessage area={requestedArea} />
            )}
            <SelectField
              name="area"
              label="Area"
              value={area}
              options={["", ...Object.keys(result.areas)].map((name) => [
                name,
                name || "Whole plant",
              ])}
              onChange={(name) => replaceParameters({ area: name })}
            />
            <ResourceView
              resource={area ? areaResource : { data: props.resource.data }}
            >
              {(data) =>
                data.result && (
                  <ScopeDetails
                    result={data.result}
                    area={area}
                    rankKpi={request?.rank_by}
                    target={request?.target}
                  />
                )
              }
            </ResourceView>
          </>
        )}
      </ResourceCard>
      {result.orders && !result.alternatives && (
        <ResourceCard title="Orders" class="speculative" resource={resource}>
          {() => <DueOrderTable result={result} />}
        </ResourceCard>
      )}
      {!result.alternatives && (
        <ResourceCard title="Areas" class="speculative" resource={resource}>
          {() => <AreaTable result={result} />}
        </ResourceCard>
      )}
    </>
  );
}
