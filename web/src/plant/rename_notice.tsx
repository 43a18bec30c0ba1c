import type { VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { ErrorMessage } from "../common/components";
import { PlantLink } from "../common/links";
import { convertToApiError, sendRequest } from "../data/api";
import type { PlantFile } from "../data/types";
import type { Resource } from "../data/use_resource";

/** The field `renamed_from` of each object of a revision, by name. */
type RenameFields = Map<string, string | undefined>;

async function fetchRenameFields(revision: number): Promise<RenameFields> {
  const response = await sendRequest(`v1/plant?revision=${revision}`);
  const { objects }: PlantFile = await response.json();
  return new Map(objects.map((object) => [object.name, object.renamed_from]));
}

/** Omits each `renamed_from` that has stayed in the file since an earlier edit. */
function listRenames(before: RenameFields, after: RenameFields): string[][] {
  return [...after].flatMap(([name, formerName]) =>
    formerName && before.has(formerName) && before.get(name) !== formerName
      ? [[formerName, name]]
      : [],
  );
}

/**
 * Returns the name in `toRevision` of the object `name` of `fromRevision`, or
 * null if it is absent there and a rename has given its name to another object.
 */
async function traceName(
  name: string,
  fromRevision: number,
  toRevision: number,
  signal: AbortSignal,
): Promise<string | null> {
  const step = Math.sign(toRevision - fromRevision);
  let tracedName = name;
  let fields = await fetchRenameFields(fromRevision);
  if (!fields.has(name)) return name;
  for (let revision = fromRevision; revision !== toRevision; revision += step) {
    signal.throwIfAborted();
    const nextFields = await fetchRenameFields(revision + step);
    const renames =
      step > 0
        ? listRenames(fields, nextFields)
        : listRenames(nextFields, fields).map((names) => names.reverse());
    const rename = renames.find(([from]) => from === tracedName);
    if (rename) tracedName = rename[1];
    else if (renames.some(([, to]) => to === tracedName)) return null;
    fields = nextFields;
  }
  return tracedName;
}

/**
 * Reports a rename between the revision in which `name` was selected and
 * `revision`, which is undefined while the map loads. Needs `name` as its key.
 */
export function RenameNotice(props: {
  name: string;
  revision?: number;
}): VNode | null {
  const { name } = props;
  const revisions = useRef<{ first?: number; last?: number }>({}).current;
  revisions.first ??= props.revision;
  revisions.last = props.revision ?? revisions.last;
  const { first = 0, last = 0 } = revisions;
  const [{ data: tracedName = name, error }, setTrace] = useState<
    Resource<string | null>
  >({});
  useLayoutEffect(() => {
    setTrace({});
    if (first === last) return;
    const controller = new AbortController();
    traceName(name, first, last, controller.signal)
      .then(
        (data) => ({ data }),
        (cause) => ({ error: convertToApiError(cause) }),
      )
      .then((trace) => controller.signal.aborted || setTrace(trace));
    return () => controller.abort();
  }, [first, last]);
  if (error) {
    return (
      <ErrorMessage
        message={`An edit may have renamed "${name}". ${error.message}`}
      />
    );
  }
  if (tracedName === name) return null;
  return (
    <p class="error" role="alert">
      The object that was selected as "{name}"{" "}
      {tracedName === null ? (
        "is not in the plant at this time; another one was given its name."
      ) : (
        <>
          is named <PlantLink kind="object" name={tracedName} /> at this time.
        </>
      )}
    </p>
  );
}
