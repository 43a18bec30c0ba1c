import type { VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { ErrorMessage } from "../common/components";
import { replaceLocation, useLocation } from "../common/location";
import { convertToApiError } from "../data/api";
import type { ClusterStatus } from "../data/types";
import { findNamingRevision, traceName } from "./name_history";
import type { PlantGeometry } from "./plant_geometry";
import { findRevision } from "./reading_unit";

/**
 * Moves the selection to the name that the object `name` has in `geometry`,
 * which is undefined while the map loads. Needs a new key for each selection.
 */
export function RenameNotice(props: {
  name: string;
  geometry?: PlantGeometry;
  versions: ClusterStatus["versions"];
}): VNode | null {
  const { name, geometry, versions } = props;
  const { kind, parameters } = useLocation();
  const selectedRevision = useRef<number | undefined>(undefined);
  selectedRevision.current ??= parameters.named_at
    ? findRevision(versions, parameters.named_at)
    : geometry?.objectIndexes.has(name)
      ? geometry.revision
      : undefined;
  const [error, setError] = useState<string>();

  const followName = async (
    { revision, objectIndexes }: PlantGeometry,
    signal: AbortSignal,
  ): Promise<void> => {
    const first =
      selectedRevision.current ??
      (versions.length > 1
        ? await findNamingRevision(name, versions, signal)
        : undefined);
    if (first === undefined) return;
    const tracedName =
      first === revision
        ? name
        : await traceName(name, first, revision, signal);
    signal.throwIfAborted();
    if (tracedName === null) {
      setError(
        `The object that was selected as "${name}" is not in the plant at this time; another one was given its name.`,
      );
      return;
    }
    const isRenamed = tracedName !== name && objectIndexes.has(tracedName);
    if (isRenamed || kind !== "object") {
      const selected_as = isRenamed ? name : undefined;
      replaceLocation({
        kind: "object",
        name: isRenamed ? tracedName : name,
        parameters: { named_at: undefined, selected_as },
      });
    }
  };
  useLayoutEffect(() => {
    setError(undefined);
    if (!geometry) return;
    const controller = new AbortController();
    followName(geometry, controller.signal).catch(
      (cause) =>
        controller.signal.aborted ||
        setError(
          `An edit may have renamed "${name}". ${convertToApiError(cause).message}`,
        ),
    );
    return () => controller.abort();
  }, [geometry?.revision]);

  if (error || !parameters.selected_as) return <ErrorMessage message={error} />;
  return (
    <p class="note" role="status">
      The object that was selected as "{parameters.selected_as}" is named {name}{" "}
      at this time.
    </p>
  );
}
