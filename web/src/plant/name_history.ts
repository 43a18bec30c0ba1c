import { ApiError, sendRequest } from "../data/api";
import type { ClusterStatus, PlantFile } from "../data/types";
import { formatCatalogPath } from "./reading_unit";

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
export async function traceName(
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

/** Returns the newest revision that has an object named `name`. */
export async function findNamingRevision(
  name: string,
  versions: ClusterStatus["versions"],
  signal: AbortSignal,
): Promise<number | undefined> {
  for (const revision of new Set(
    versions.map(({ revision = 0 }) => revision).reverse(),
  )) {
    try {
      await sendRequest(formatCatalogPath(name, revision), { signal });
      return revision;
    } catch (error) {
      if (!(error instanceof ApiError) || error.isTransient) throw error;
    }
  }
  return undefined;
}
