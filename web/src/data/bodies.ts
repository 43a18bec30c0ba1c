import { ApiError, encodePath, formatQuery, sendRequest } from "./api";
import type { ObjectAnswer, PartAnswer } from "./types";

export function formatBodyPath(id: string): string {
  return (
    encodePath`v1/parts/${id}` +
    formatQuery({ limit: "1", ignore_case: "true" })
  );
}

/** Finds the body with `id`, or else one with `id` in another letter case. */
export async function findBody(id: string): Promise<PartAnswer | undefined> {
  try {
    return await (await sendRequest(formatBodyPath(id))).json();
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) return undefined;
    throw error;
  }
}

/** Returns the typed `ids` for `object` in the letter case of their bodies. */
export async function correctIdCase(
  object: string,
  ids: string[],
): Promise<string[]> {
  const response = await sendRequest(encodePath`v1/objects/${object}`);
  const { state }: ObjectAnswer = await response.json();
  const contents = (state.parts ?? []).map((part) => part.id);
  const correctedIds = [];
  for (const id of ids) {
    const upperId = id.toUpperCase();
    const candidates = contents.filter((x) => x.toUpperCase() === upperId);
    // A search queries the whole plant, so a list of VINs must cause none.
    if (candidates.length === 0 && id !== upperId) {
      const body = await findBody(id);
      if (body?.id.toUpperCase() === upperId) candidates.push(body.id);
    }
    correctedIds.push(candidates.includes(id) ? id : (candidates[0] ?? id));
  }
  return correctedIds;
}
