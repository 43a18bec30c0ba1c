import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { encodePath, sendRequest } from "./api";
import { Card, Table } from "./components";
import { formatClockTime } from "./format";
import { formatLocation } from "./location";
import type { PlantGeometry } from "./plant_geometry";
import { ScenarioForm } from "./scenario_form";
import { ResultCards } from "./scenario_result";
import type { Change, Forecast, Scenario } from "./types";
import { useResource } from "./use_resource";

const SCENARIO_POLL_INTERVAL_MS = 400;
const LIST_POLL_INTERVAL_MS = 2000;
const FORECAST_POLL_INTERVAL_MS = 10_000;

function formatScenarioLocation(id: string): string {
  return formatLocation({ view: "what-if", kind: "scenario", name: id });
}

function formatAreaQuery(area: string): string {
  return area && encodePath`?area=${area}`;
}

function describeChange(change: Change): string {
  const { object, area, type, stop_for, set = {}, watch, after } = change;
  return [
    object ?? area,
    type && `each ${type}`,
    stop_for && `stop for ${stop_for}`,
    ...Object.entries(set).map(
      ([name, value]) =>
        `${name} ${typeof value === "object" ? JSON.stringify(value) : value}`,
    ),
    watch && `departure of ${watch}`,
    after && `after ${after}`,
  ]
    .filter(Boolean)
    .join(", ");
}

/** A plain link could not send the token. */
async function downloadFile(path: string, fileName: string): Promise<void> {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await (await sendRequest(path)).blob());
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}

function ScenarioDetails({ id }: { id: string }): VNode {
  const [area, setArea] = useState("");
  const [isFinished, setFinished] = useState(false);
  const [actionError, setActionError] = useState<Error>();
  const path = encodePath`v1/scenarios/${id}`;
  const { data, error } = useResource<Scenario>(
    path + formatAreaQuery(area),
    isFinished ? undefined : SCENARIO_POLL_INTERVAL_MS,
  );
  useEffect(() => {
    setFinished(!["queued", "running"].includes(data?.status ?? "queued"));
  }, [data]);
  return (
    <>
      <Card title={data?.request.name || id} error={actionError ?? error}>
        <p class="row">
          <b role="status">{data?.status}</b>
          {!isFinished && (
            <>
              <progress value={data?.progress} />
              <button
                type="button"
                onClick={() =>
                  sendRequest(path, { method: "DELETE" }).catch(setActionError)
                }
              >
                Cancel
              </button>
            </>
          )}
          {data?.result && (
            <button
              type="button"
              onClick={() =>
                downloadFile(`${path}/csv`, `${id}.csv`).catch(setActionError)
              }
            >
              Export CSV
            </button>
          )}
          {data?.request.changes.map((change) => (
            <span class="change">{describeChange(change)}</span>
          ))}
          {data?.error && <span class="error">{data.error}</span>}
        </p>
      </Card>
      {data?.result && (
        <ResultCards result={data.result} area={area} onAreaChange={setArea} />
      )}
    </>
  );
}

function ForecastDetails(): VNode {
  const [area, setArea] = useState("");
  const { data, error } = useResource<Forecast>(
    `v1/forecast${formatAreaQuery(area)}`,
    FORECAST_POLL_INTERVAL_MS,
  );
  return (
    <>
      <Card title="Rolling forecast" error={error}>
        <p class="note">One run without changes, from a recent commit point.</p>
      </Card>
      {data && (
        <ResultCards result={data.result} area={area} onAreaChange={setArea} />
      )}
    </>
  );
}

function ScenarioList(): VNode {
  const { data, error } = useResource<{ scenarios: Scenario[] }>(
    "v1/scenarios?limit=20",
    LIST_POLL_INTERVAL_MS,
  );
  return (
    <Card title="Recent what-ifs" error={error}>
      <Table
        rows={(data?.scenarios ?? []).map(
          ({ id, request, submitted_at, status }) => [
            <a href={formatScenarioLocation(id)}>{request.name || id}</a>,
            formatClockTime(submitted_at),
            status,
          ],
        )}
      />
    </Card>
  );
}

export function WhatIfView(props: {
  geometry: PlantGeometry;
  scenarioId?: string;
}): VNode {
  const { geometry, scenarioId } = props;
  return (
    <main class="what-if-view">
      <div class="column">
        <ScenarioForm
          geometry={geometry}
          onSubmitted={(id) => location.assign(formatScenarioLocation(id))}
        />
        <ScenarioList />
      </div>
      <div class="column">
        {scenarioId ? (
          <ScenarioDetails key={scenarioId} id={scenarioId} />
        ) : (
          <ForecastDetails />
        )}
      </div>
    </main>
  );
}
