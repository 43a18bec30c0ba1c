import { render, type VNode } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { ApiError, storeToken } from "./api";
import { ClusterView, type StatusSample } from "./cluster_view";
import { Card, ErrorMessage } from "./components";
import { formatDuration } from "./format";
import { selectInPlant, useLocation } from "./location";
import { NameInput } from "./name_input";
import { createGeometry, type PlantGeometry } from "./plant_geometry";
import { PlantView } from "./plant_view";
import type { ClusterStatus, Layout } from "./types";
import { type Resource, useResource } from "./use_resource";
import { WhatIfView } from "./what_if_view";
import "./style.css";

const STATUS_POLL_INTERVAL_MS = 1000;
const MAX_SAMPLE_COUNT = 300;
const VIEW_LABELS = {
  plant: "Plant",
  "what-if": "What-if",
  cluster: "Cluster",
};

function useStatusSamples(status?: ClusterStatus): StatusSample[] {
  const [samples, setSamples] = useState<StatusSample[]>([]);
  useEffect(() => {
    if (!status) return;
    const { nodes: _nodes, sources: _sources, ...sample } = status;
    setSamples((earlier) => [...earlier.slice(1 - MAX_SAMPLE_COUNT), sample]);
  }, [status]);
  return samples;
}

function SearchForm({ geometry }: { geometry: PlantGeometry }): VNode {
  const [text, setText] = useState("");
  const submitSearch = (event: Event): void => {
    event.preventDefault();
    const name = text.trim();
    const isArea = geometry.areas.some((area) => area.name === name);
    if (geometry.objectIndexes.has(name)) selectInPlant("object", name);
    else selectInPlant(isArea ? "area" : "body", name);
  };
  return (
    <form onSubmit={submitSearch}>
      <NameInput
        geometry={geometry}
        label="Find an object, area or body"
        value={text}
        onInput={setText}
      />
    </form>
  );
}

function HealthLine({ data, error }: Resource<ClusterStatus>): VNode {
  if (error || !data) {
    return (
      <p class="health">
        <b class="badge unhealthy">no answer</b>
        {error?.message}
      </p>
    );
  }
  const health = data.healthy ? "healthy" : "unhealthy";
  return (
    <p class="health" title={data.holding_commit}>
      <b class={`badge ${health}`}>{health}</b>
      commit lag {formatDuration(data.commit_lag_seconds)}, limited by:{" "}
      {data.holding_commit}
    </p>
  );
}

function TokenForm({ error }: { error: Error }): VNode {
  const [token, setToken] = useState("");
  const submitToken = (event: Event): void => {
    event.preventDefault();
    storeToken(token.trim());
    location.reload();
  };
  return (
    <Card title="Sign in" class="token-form" error={error}>
      <form onSubmit={submitToken}>
        <label>
          Token with the role read or plan
          <input
            type="password"
            required
            onInput={(event) => setToken(event.currentTarget.value)}
          />
        </label>
        <button type="submit">Sign in</button>
      </form>
    </Card>
  );
}

function Dashboard(): VNode {
  const page = useLocation();
  const status = useResource<ClusterStatus>(
    "v1/status",
    STATUS_POLL_INTERVAL_MS,
  );
  const samples = useStatusSamples(status.data);
  const { data: layout, error } = useResource<Layout>("v1/layout");
  const geometry = useMemo(() => layout && createGeometry(layout), [layout]);
  if (error instanceof ApiError && [401, 403].includes(error.status)) {
    return <TokenForm error={error} />;
  }
  return (
    <>
      <header>
        <h1>twinwarp</h1>
        <nav>
          {Object.entries(VIEW_LABELS).map(([view, label]) => (
            <a href={`#${view}`} aria-current={view === page.view && "page"}>
              {label}
            </a>
          ))}
        </nav>
        {geometry && <SearchForm geometry={geometry} />}
        <HealthLine {...status} />
      </header>
      <ErrorMessage error={error} />
      {status.data && page.view === "cluster" && (
        <ClusterView status={status.data} samples={samples} />
      )}
      {status.data && geometry && page.view === "plant" && (
        <PlantView geometry={geometry} status={status.data} page={page} />
      )}
      {geometry && page.view === "what-if" && (
        <WhatIfView geometry={geometry} scenarioId={page.name} />
      )}
    </>
  );
}

render(<Dashboard />, document.body);
