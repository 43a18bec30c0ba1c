import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import type { ApiError } from "./api";
import { Poller, type PollOptions, type PollState } from "./poller";
import { Store, useStore } from "./store";
import type { ClusterStatus } from "./types";

// Their sum is the time in which a paused or cut-off node shows.
const STATUS_POLL_INTERVAL_MS = 500;
const STATUS_OVERDUE_MS = 1200;
// A node that finds no coordinator needs 2 s for its own view.
const UNCONFIRMED_STATUS_OVERDUE_MS = 4000;
const STALLED_LAG_SECONDS = 3;

/** With neither `data` nor `error`, the resource is loading. */
export interface Resource<T> {
  /** Always a response to the current path. */
  data?: T;
  /** Set if the last request failed. */
  error?: ApiError;
  /**
   * Set if `data` may be out of date: when it was last current, in milliseconds
   * since the Unix epoch.
   */
  staleSince?: number;
  /** Only for the status: its node runs, although the response is late. */
  isNodeAlive?: boolean;
}

export interface ResourceOptions<T> extends PollOptions<T> {
  /** The answer describes the commit point, and is stale when that stalls. */
  followsCommit?: boolean;
  /** The answer is fetched again whenever this changes. */
  revision?: string;
}

// What the status says about all other resources.
const isNodeSilentStore = new Store(false);
const commitStalledSinceStore = new Store<number | undefined>(undefined);
const emptyStore = new Store<PollState<never>>({});

/** Except for `revision`, `options` may change only together with `path`. */
function usePoller<T>(
  path: string | undefined,
  options: ResourceOptions<T>,
): PollState<T> {
  const poller = useMemo(
    () => (path === undefined ? undefined : new Poller(path, options)),
    [path],
  );
  useLayoutEffect(() => {
    poller?.fetchData();
    return () => poller?.stopPolling();
  }, [poller]);
  const previousPoller = useRef<Poller<T> | undefined>(undefined);
  useLayoutEffect(() => {
    if (previousPoller.current === poller) poller?.refreshData();
    previousPoller.current = poller;
  }, [poller, options.revision]);
  return useStore<PollState<T>>(poller?.store ?? emptyStore);
}

/** Returns the JSON at `path`, and whether it is still current. */
export function useResource<T>(
  path: string | undefined,
  options: ResourceOptions<T> = {},
): Resource<T> {
  const state = usePoller(path, options);
  const isNodeSilent = useStore(isNodeSilentStore);
  const commitStalledSince = useStore(commitStalledSinceStore);
  const { data, error, receivedAt } = state;
  // An answer from during a stall stays old after the stall.
  const receivedStalledSince = useMemo(() => commitStalledSince, [data]);
  const stalledSince = receivedStalledSince ?? commitStalledSince;
  const canChange = state.isPolled || options.followsCommit;
  if (!canChange || receivedAt === undefined) return { data, error };
  if (options.followsCommit && stalledSince !== undefined) {
    const staleSince = Math.min(stalledSince, receivedAt);
    return { data, error, staleSince };
  }
  const isStale = state.isOverdue || isNodeSilent;
  return { data, error, staleSince: isStale ? receivedAt : undefined };
}

/** Polls the status, which is also the heartbeat of all resources. */
export function useStatus(): Resource<ClusterStatus> {
  const state = usePoller<ClusterStatus>("v1/status", {
    pollIntervalMs: STATUS_POLL_INTERVAL_MS,
    isHeartbeat: true,
    getOverdueMs: ({ confirmed }) =>
      confirmed ? STATUS_OVERDUE_MS : UNCONFIRMED_STATUS_OVERDUE_MS,
  });
  const { data, error, receivedAt, isOverdue, isNodeAlive } = state;
  useLayoutEffect(() => {
    isNodeSilentStore.setValue(Boolean(isOverdue));
    const lagSeconds = data && !data.healthy ? data.commit_lag_seconds : 0;
    commitStalledSinceStore.setValue(
      receivedAt && lagSeconds > STALLED_LAG_SECONDS
        ? receivedAt - 1000 * lagSeconds
        : undefined,
    );
  }, [data, isOverdue]);
  const staleSince = isOverdue ? receivedAt : undefined;
  return { data, error, staleSince, isNodeAlive };
}
