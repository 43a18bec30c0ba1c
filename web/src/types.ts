// The fields of docs/openapi.json that the dashboard reads.

export interface ClusterStatus {
  healthy: boolean;
  epoch: number;
  coordinator: number;
  now: string;
  start_time: string;
  commit_point: string;
  commit_lag_seconds: number;
  holding_commit: string;
  warnings: string[];
  committed_event_count: number;
  rolled_back_count: number;
  missing_segment_count: number;
  nodes: {
    index: number;
    url: string;
    state: string;
    voter: boolean;
    primary_count: number;
    replica_count: number;
  }[];
  sources: {
    name: string;
    state: string;
    holding: boolean;
    lag_seconds: number;
  }[];
}

export interface LayoutObject {
  name: string;
  type: string;
  area: number;
  x: number;
  y: number;
  next: number[];
}

export interface Layout {
  areas: string[];
  objects: LayoutObject[];
}

export interface Answer {
  consistency: "committed" | "speculative";
  time: string;
  commit_point?: string;
}

export interface MapAnswer extends Answer {
  statuses: string;
}

export interface PartLocation {
  id: string;
  object: string;
  arrival_time: string;
  variant: string;
  color: string;
}

export interface ObjectState {
  type: string;
  area: string;
  status: string;
  parts?: PartLocation[];
  departed_count?: number;
  failure_count?: number;
  parameters?: Record<string, string | number>;
  sensors: Record<
    string,
    { time: string; value: number | boolean | string | null }
  >;
}

export interface ObjectAnswer extends Answer {
  state: ObjectState;
}

export interface ObjectHistory {
  states: { time: string; state: ObjectState }[];
}

export interface PartAnswer extends Answer {
  present: boolean;
  last_seen?: string;
  locations: PartLocation[];
}

export type Kpis = Record<string, number | null> & {
  bottleneck: string | null;
};

export interface KpiReport {
  from: string;
  to: string;
  plant: Kpis;
  areas: Record<string, Kpis>;
}

export interface Refusals {
  refusals: {
    refused_at: string;
    source: string;
    code: string;
    message: string;
  }[];
}

export interface Diagnostics {
  deadlocks: string[][];
  failed_objects: { name: string; code: number }[];
  discrepancy_objects: { name: string; count: number }[];
}

/** A mean and its 95% confidence interval. */
export interface Interval<T = number | null> {
  mean: T;
  low: T;
  high: T;
}

export interface Estimate<T = number | null> extends Interval<T> {
  baseline?: Interval<T>;
  difference?: Interval<T>;
}

export interface Bottleneck {
  object: string | null;
  probability: number;
}

export type Scope = Record<string, Estimate> & {
  bottleneck: Bottleneck & { baseline?: Bottleneck };
  starved_from?: string | null;
  blocked_from?: string | null;
};

export interface ScenarioResult {
  from: string;
  to: string;
  replication_count: number;
  plant: Scope;
  areas: Record<string, Scope>;
  series: Record<string, Estimate<(number | null)[]>> & { times: string[] };
  target?: { probability: number; baseline?: { probability: number } };
  departures: {
    id: string;
    time: Interval<string | null> | null;
  }[];
}

export interface Change {
  object?: string;
  area?: string;
  type?: string;
  after?: string;
  stop_for?: string;
  set?: Record<string, unknown>;
  watch?: string;
}

export interface Scenario {
  id: string;
  status: "queued" | "running" | "done" | "failed" | "cancelled";
  progress: number;
  submitted_at: string;
  error?: string;
  request: { name?: string; replications: number; changes: Change[] };
  result?: ScenarioResult | null;
}

export interface Forecast {
  result: ScenarioResult;
}
