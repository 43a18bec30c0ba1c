// The fields of docs/openapi.json that the dashboard reads.

/** An object that keeps disagreeing with its sensors. */
export interface Disagreement {
  object: string;
  kind: string;
  since: string;
}

/** A sensor that counts the parts which pass an object. */
export interface Gate {
  sensor: string;
  status: string;
  debt: number;
}

export interface ClusterStatus {
  healthy: boolean;
  confirmed: boolean;
  revision: number;
  node: number;
  absent_nodes: number[];
  awaited_nodes: number[];
  disagreements: Disagreement[];
  disagreement_count: number;
  epoch: number;
  coordinator: number;
  now: string;
  history_start: string;
  voters: number[];
  commit_point: string;
  commit_lag_seconds: number;
  holding_commit: string;
  warnings: string[];
  committed_event_count: number;
  rolled_back_count: number;
  missing_segment_count: number;
  counts_known: boolean;
  versions: { after: string | null; revision?: number }[];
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
    watermark: string;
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
  revision?: number;
  areas: string[];
  objects: LayoutObject[];
}

export interface PlantFile {
  objects: { name: string; renamed_from?: string; [field: string]: unknown }[];
}

export interface Answer {
  consistency: "committed" | "speculative";
  time: string;
  commit_point?: string;
}

export interface InsertedObject {
  name: string;
  type: string;
  area: string;
  status: string;
  next: string[];
}

export interface MapAnswer extends Answer {
  statuses: string;
  revision?: number;
  inserted_objects?: InsertedObject[];
  out_of_service_objects?: string[];
}

export interface PartLocation {
  id: string;
  object: string;
  arrival_time: string;
  variant: string;
  color: string;
  in_transit: boolean;
  unlocated: boolean;
  adopted: boolean;
  overdue: boolean;
  needs_rework: boolean;
}

export type SensorValue = number | boolean | string;

export interface Sensor {
  name: string;
  kind: string;
  unit?: string;
  min?: number;
  max?: number;
}

export interface Trend {
  points: {
    time: string;
    count: number;
    min: number | null;
    max: number | null;
    mean: number | null;
  }[];
  unobserved: { from: string; to: string }[];
}

export interface ObjectState {
  type: string;
  area: string;
  status: string;
  parts?: PartLocation[];
  departed_count?: number;
  failure_count?: number;
  parameters?: Record<string, string | number>;
  estimates?: Record<
    string,
    { estimated: string | number; sample_count: number }
  >;
  sensors: Record<
    string,
    { time: string; value: SensorValue | null; bad_quality_at?: string }
  >;
  slowed?: boolean;
  gates?: Gate[];
  unaccounted_count?: number;
  alarms?: { sensor: string; since: string }[];
  awaits_crew?: boolean;
  repair_priority?: number;
  repairs?: { object: string; awaits_crew: boolean }[];
  stopped_until?: string;
  discrepancy_count?: number;
  last_discrepancy?: { kind: string; time: string };
  structure?: { removed: boolean; sensors: Sensor[] };
}

export interface ObjectAnswer extends Answer {
  state: ObjectState;
}

export interface ObjectHistory {
  from: string;
  to: string;
  truncated: boolean;
  states: { time: string; state: { status: string } }[];
}

export interface PartAnswer extends Answer {
  id: string;
  present: boolean;
  exit_predicted?: true;
  last_seen?: string;
  departure?: { time: string; object: string; fate: string };
  renamed_to?: string;
  truncated: boolean;
  /** Empty if the body left before the retained history. */
  locations: PartLocation[];
}

export interface Order {
  id: string;
  sequence: number;
  source: string;
  status: string;
  reason?: string;
  due?: string;
}

export type Kpis = Record<string, number | null> & {
  bottleneck: string | null;
  bottleneck_candidates?: string[];
};

export interface UndeterminedValue {
  quantity: "part_count" | "job_count";
  objects: string[];
  object_count: number;
  min: number;
  max: number | null;
}

export interface UndeterminedValues {
  undetermined?: UndeterminedValue[];
  undetermined_count?: number;
}

export interface KpiReport extends UndeterminedValues {
  from: string;
  to: string;
  plant: Kpis;
  areas: Record<string, Kpis>;
}

export interface Refusals {
  counts: Record<string, Record<string, number>>;
  missing_nodes: number[];
  complete_since: string | null;
  refusals: {
    refused_at: string;
    source: string;
    code: string;
    message: string;
  }[];
}

export interface Alarm {
  object: string;
  /** Present if `object` is a robot of a station. */
  station?: string;
  sensor: string;
  since: string;
  value?: SensorValue | null;
  value_time?: string;
  unit?: string;
}

export interface Alarms extends Answer {
  alarms: Alarm[];
  alarm_count: number;
}

export interface Diagnostics extends Answer {
  flagged_parts: PartLocation[];
  unlocated_count: number;
  /** These two are absent in history of model version 1. */
  unaccounted_count?: number;
  disagreements?: Disagreement[];
  deadlocks: string[][];
  failed_objects: { name: string; code: number }[];
  discrepancy_objects: { name: string; count: number }[];
}

/** A mean and its 95% confidence interval. */
export interface Interval<T = number | null> {
  mean: T;
  low: T;
  high: T;
  /** Of single runs; absent in a series. */
  p10?: T;
  p50?: T;
  p90?: T;
}

export interface Estimate<T = number | null> extends Interval<T> {
  baseline?: Interval<T>;
  difference?: Interval<T>;
}

export interface LossReport {
  from: string;
  to: string;
  starved_seconds: number;
  blocked_seconds: number;
  causes: {
    object: string;
    down_seconds: number;
    starved_seconds: number;
    blocked_seconds: number;
  }[];
}

export interface Bottleneck {
  object: string | null;
  probability: number;
  candidates?: string[];
}

export type Scope = Record<string, Estimate> & {
  bottleneck: Bottleneck & { baseline?: Bottleneck };
  starved_from?: string | null;
  blocked_from?: string | null;
};

/** The share of the runs, and the 95% confidence interval of the chance. */
export interface Probability {
  probability: number;
  low: number;
  high: number;
}

export interface Departure extends Probability {
  id: string;
  time: Interval<string | null> | null;
  status?: "in_plant" | "not_started" | "left" | "unknown";
  /** Present if the body leaves during the extension in some run. */
  within_horizon?: Probability;
  left_at?: string;
  fate?: string;
  /** Why a known body has the status "unknown". */
  reason?: string;
}

export interface ThresholdEstimate extends Probability {
  object: string;
  part_count: { at_most?: number; at_least?: number };
  /** Of the first crossing; null if too few runs have one. */
  time: Record<"p10" | "p50" | "p90", string | null>;
}

export interface DueEstimate {
  /** Null if a run ends before both the departure and the due time. */
  on_time_probability: number | null;
  departure: Record<"p10" | "p50" | "p90", string | null>;
}

export interface DueOrder extends DueEstimate {
  id: string;
  due: string;
  baseline?: DueEstimate;
}

export interface Target {
  kpi: string;
  area?: string;
  at_least?: number;
  at_most?: number;
}

export interface Totals {
  plant: Scope;
  areas: Record<string, Scope>;
}

interface Outcome extends Totals {
  target?: Probability & { baseline?: Probability };
  departures: Departure[];
  thresholds?: ThresholdEstimate[];
  orders?: DueOrder[];
  late_order_count?: number;
  extension?: { to: string; beyond: Totals; overall: Totals | null };
  /** Null for changes without a baseline. */
  is_settled?: boolean | null;
  pending_job_difference?: number | null;
}

export interface Alternative extends Outcome {
  name: string;
  rank: number | null;
  difference_from_best: Interval;
}

export interface SearchAnswer extends Probability {
  /** Null if no value meets the target. */
  value: string | number | null;
  is_confirmed: boolean;
}

export interface ScenarioResult extends Outcome {
  search?: SearchAnswer;
  sensitivity?: {
    object: string;
    gain: Interval;
    replication_count: number;
    is_confirmed: boolean;
    may_be_best: boolean;
  }[];
  from: string;
  to: string;
  replication_count: number;
  estimated_object_count?: number;
  series: Record<string, Estimate<(number | null)[]>> & { times: string[] };
  alternatives?: Alternative[];
}

export interface ForecastRecord {
  forecasts: {
    id: string;
    from: string;
    job_count: { p10: number; p50: number; p90: number };
    actual_job_count: number | null;
  }[];
  compared_count: number;
  bias: number | null;
  coverage: number | null;
}

export interface Change {
  object?: string;
  area?: string;
  type?: string;
  after?: string;
  at?: string;
  stop_for?: string;
  set?: Record<string, unknown>;
  watch?: string;
}

export interface Scenario extends UndeterminedValues {
  id: string;
  status: "queued" | "running" | "done" | "failed" | "cancelled";
  progress: number;
  submitted_at: string;
  error?: { message: string };
  text: { title: string; changes: string[] };
  request: {
    at: string;
    changes?: Change[];
    alternatives?: { name: string; changes?: Change[] }[];
    replications: number;
    target?: Target;
    rank_by?: string;
  };
  result?: ScenarioResult | null;
}

export interface Forecast extends UndeterminedValues {
  result: ScenarioResult;
}
