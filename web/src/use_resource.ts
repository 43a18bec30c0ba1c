import { useEffect, useState } from "preact/hooks";
import { sendRequest } from "./api";

const RETRY_INTERVAL_MS = 2000;
// A node decides within 3 s, so a request this old went to a paused node.
const POLL_TIMEOUT_MS = 10_000;
// A costly request, such as the map of a large plant, is repeated less often.
const IDLE_FACTOR = 5;

export interface Resource<T> {
  /** The last successful response, possibly to an earlier path. */
  data?: T;
  /** Set if the last request failed. */
  error?: Error;
}

/**
 * Fetches the JSON at `path`, again after a failure, and `pollIntervalMs` after
 * each response if that is given. A hidden tab does not poll.
 */
export function useResource<T>(
  path: string | undefined,
  pollIntervalMs?: number,
): Resource<T> {
  const [resource, setResource] = useState<Resource<T>>({});
  useEffect(() => {
    if (path === undefined) return setResource({});
    const controller = new AbortController();
    let timer = 0;
    const fetchResource = async (): Promise<void> => {
      if (controller.signal.aborted) return;
      const signal = pollIntervalMs
        ? AbortSignal.any([
            controller.signal,
            AbortSignal.timeout(POLL_TIMEOUT_MS),
          ])
        : controller.signal;
      const startTime = performance.now();
      let delay = pollIntervalMs;
      try {
        const data: T = await (await sendRequest(path, { signal })).json();
        setResource({ data });
        delay &&= Math.max(
          delay,
          IDLE_FACTOR * (performance.now() - startTime),
        );
      } catch (error) {
        if (controller.signal.aborted) return;
        setResource(({ data }) => ({ data, error: error as Error }));
        delay ??= RETRY_INTERVAL_MS;
      }
      // Browsers suspend animation frames in a hidden tab.
      if (delay) {
        timer = setTimeout(() => requestAnimationFrame(fetchResource), delay);
      }
    };
    fetchResource();
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [path, pollIntervalMs]);
  return resource;
}
