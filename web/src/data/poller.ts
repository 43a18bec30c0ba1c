import { type ApiError, convertToApiError, sendRequest } from "./api";
import { Semaphore } from "./semaphore";
import { Store } from "./store";

const RETRY_INTERVAL_MS = 2000;
const MAX_BACKOFF_MS = 5000;
const DEFAULT_OVERDUE_MS = 3000;
const HEARTBEAT_TIMEOUT_MS = 5000;
// While a heartbeat is pending, probes check whether the node still runs.
const PROBE_INTERVAL_MS = 600;
const PROBE_TIMEOUT_MS = 1000;
// The heartbeat reports a silent node. Cancelling a slow read early would only
// repeat its work.
const READ_TIMEOUT_MS = 120_000;
// A costly request, such as the map of a large plant, is repeated less often.
const IDLE_FACTOR = 5;
// Data is marked stale after this time, even if it is too costly to refresh.
const MAX_AGE_MS = 20_000;
const NOT_FOUND_INTERVAL_MS = 10_000;
// A browser opens six connections to a host. Two stay free for the heartbeat
// and the user's actions, also while every read is slow.
const readConnections = new Semaphore(3);
// Each of these reads the whole plant, so they take turns.
const REPORT_PATH = /^v1\/(alarms|diagnostics|kpis)\b/;
const reportConnection = new Semaphore(1);

export interface PollOptions<T> {
  /** Absent if the answer never changes. */
  pollIntervalMs?: number;
  /** Whether `data` will not change any more. */
  isFinal?: (data: T) => boolean;
  /** How late the response after `data` may be before `data` is stale. */
  getOverdueMs?: (data: T) => number;
  /** Polls at a fixed interval, and does not wait for other requests. */
  isHeartbeat?: boolean;
}

export interface PollState<T> {
  /** The last successful response. */
  data?: T;
  /** When `data` arrived, in milliseconds since the Unix epoch. */
  receivedAt?: number;
  /** Whether a newer answer can replace `data`. */
  isPolled?: boolean;
  /** Whether the response after `data` is late or has failed. */
  isOverdue?: boolean;
  /** Whether the node has answered the last probe of a pending heartbeat. */
  isNodeAlive?: boolean;
  /** Set if the last request failed. */
  error?: ApiError;
}

/** Fetches the JSON at one path, again after a failure and for each poll. */
export class Poller<T> {
  readonly store = new Store<PollState<T>>({});
  private controller = new AbortController();
  private pollTimer = 0;
  private overdueTimer = 0;
  private lastDurationMs = 0;
  private costMs = 0;

  constructor(
    private readonly path: string,
    private readonly options: PollOptions<T>,
  ) {}

  async fetchData(): Promise<void> {
    const connections = REPORT_PATH.test(this.path)
      ? reportConnection
      : readConnections;
    const { signal } = this.controller;
    try {
      const data = await (this.options.isHeartbeat
        ? this.sendHeartbeat(signal)
        : connections.runTask(() =>
            this.sendTimedRequest(signal, READ_TIMEOUT_MS),
          ));
      if (!signal.aborted) this.handleData(data);
    } catch (error) {
      if (signal.aborted) return;
      this.handleError(convertToApiError(error));
    }
  }

  /** Fetches a newer answer, and keeps the current one meanwhile. */
  refreshData(): void {
    this.stopPolling();
    this.controller = new AbortController();
    this.store.setValue({ ...this.store.value, isPolled: true });
    this.scheduleOverdueMark(DEFAULT_OVERDUE_MS);
    this.fetchData();
  }

  stopPolling(): void {
    this.controller.abort();
    clearTimeout(this.pollTimer);
    clearTimeout(this.overdueTimer);
  }

  private async sendHeartbeat(stopSignal: AbortSignal): Promise<T> {
    const probes = new AbortController();
    this.scheduleLivenessProbe(probes.signal);
    try {
      return await this.repeatWhileNodeAlive(stopSignal);
    } finally {
      probes.abort();
    }
  }

  /** A timeout is no failure of the node as long as it answers the probes. */
  private async repeatWhileNodeAlive(stopSignal: AbortSignal): Promise<T> {
    for (;;) {
      try {
        return await this.sendTimedRequest(stopSignal, HEARTBEAT_TIMEOUT_MS);
      } catch (error) {
        const { data, isNodeAlive } = this.store.value;
        const isTimeout = (error as Error).name === "TimeoutError";
        if (!isTimeout || !data || !isNodeAlive || document.hidden) throw error;
      }
    }
  }

  /** A node that finds no coordinator delays its status, but not the probes. */
  private scheduleLivenessProbe(stopSignal: AbortSignal): void {
    setTimeout(async () => {
      if (stopSignal.aborted) return;
      const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
      const isNodeAlive = await sendRequest("healthz", { signal }).then(
        () => true,
        () => false,
      );
      if (stopSignal.aborted) return;
      this.store.setValue({ ...this.store.value, isNodeAlive });
      this.scheduleLivenessProbe(stopSignal);
    }, PROBE_INTERVAL_MS);
  }

  private async sendTimedRequest(
    stopSignal: AbortSignal,
    timeoutMs: number,
  ): Promise<T> {
    const signal = AbortSignal.any([
      stopSignal,
      AbortSignal.timeout(timeoutMs),
    ]);
    const startTime = performance.now();
    try {
      return await (await sendRequest(this.path, { signal })).json();
    } finally {
      const durationMs = performance.now() - startTime;
      // One slow response, as from a node that was paused, is not the cost.
      const costMs = Math.min(durationMs, this.lastDurationMs);
      this.costMs = this.options.isHeartbeat ? 0 : costMs;
      this.lastDurationMs = durationMs;
    }
  }

  private handleData(data: T): void {
    const { pollIntervalMs, isFinal, getOverdueMs } = this.options;
    const isPolled = pollIntervalMs !== undefined && !isFinal?.(data);
    clearTimeout(this.overdueTimer);
    this.store.setValue({ data, receivedAt: Date.now(), isPolled });
    if (!isPolled) return;
    const delayMs = Math.max(pollIntervalMs, IDLE_FACTOR * this.costMs);
    const graceMs = getOverdueMs?.(data) ?? DEFAULT_OVERDUE_MS;
    this.schedulePoll(delayMs);
    this.scheduleOverdueMark(
      Math.min(delayMs + this.costMs + graceMs, MAX_AGE_MS),
    );
  }

  private scheduleOverdueMark(delayMs: number): void {
    this.overdueTimer = setTimeout(
      () => this.store.setValue({ ...this.store.value, isOverdue: true }),
      delayMs,
    );
  }

  private handleError(error: ApiError): void {
    const { pollIntervalMs } = this.options;
    clearTimeout(this.overdueTimer);
    if (error.isTransient) {
      this.store.setValue({
        ...this.store.value,
        error,
        isOverdue: true,
        isNodeAlive: false,
      });
      const backoffMs = this.options.isHeartbeat
        ? 0
        : Math.min(this.lastDurationMs, MAX_BACKOFF_MS);
      const intervalMs = Math.min(
        pollIntervalMs ?? Infinity,
        RETRY_INTERVAL_MS,
      );
      this.schedulePoll(intervalMs + backoffMs);
      // The duration of a failure says nothing about the cost of an answer.
      this.lastDurationMs = 0;
      return;
    }
    // An error such as "not found" is the answer, and replaces the data.
    this.store.setValue({ error });
    if (pollIntervalMs) this.schedulePoll(NOT_FOUND_INTERVAL_MS);
  }

  private schedulePoll(delayMs: number): void {
    // Browsers suspend animation frames in a hidden tab, which so does not poll.
    this.pollTimer = setTimeout(
      () => requestAnimationFrame(() => this.fetchData()),
      delayMs,
    );
  }
}
