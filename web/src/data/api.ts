import { sessionStore, signOut } from "./session";

// For a request without its own signal. A node decides within 3 s.
const REQUEST_TIMEOUT_MS = 30_000;
const TRANSIENT_STATUSES = [0, 409, 429];

export class ApiError extends Error {
  /** `status` is 0 if no complete response arrived. */
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }

  /** Whether the same request may succeed later. */
  get isTransient(): boolean {
    return this.status >= 500 || TRANSIENT_STATUSES.includes(this.status);
  }
}

export function convertToApiError(error: unknown): ApiError {
  return error instanceof ApiError
    ? error
    : new ApiError(0, "The node does not answer.");
}

async function readError(response: Response): Promise<ApiError> {
  // A reverse proxy answers with its own page.
  const body = await response.json().catch(() => undefined);
  return new ApiError(
    response.status,
    body?.error?.message ?? `The server answered HTTP ${response.status}.`,
  );
}

/** Ends the session if `error` shows that `token` cannot read the plant. */
function checkSession(error: ApiError, method: string, token?: string): void {
  const session = sessionStore.value;
  if (session.token !== token || session.signInReason !== undefined) return;
  if (error.status === 401) {
    signOut(token && "The token is mistyped or has been revoked.");
  } else if (error.status === 403 && token && method === "GET") {
    signOut("The token does not have the role read or plan.");
  }
}

/** Rejects unless the status is 2xx. */
export async function sendRequest(
  path: string,
  options: RequestInit = {},
): Promise<Response> {
  const { token } = sessionStore.value;
  const response = await fetch(path, {
    ...options,
    // The cache would also serialize equal requests of several tabs.
    cache: "no-store",
    signal: options.signal ?? AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
  });
  if (response.ok) return response;
  const error = await readError(response);
  checkSession(error, options.method ?? "GET", token);
  throw error;
}

export type QueryParameters = Record<string, string | undefined>;

/** Returns "?NAME=VALUE&...", without the empty values. */
export function formatQuery(parameters: QueryParameters): string {
  const fields = Object.entries(parameters).flatMap(([name, value]) =>
    value ? [`${name}=${encodeURIComponent(value)}`] : [],
  );
  return fields.length > 0 ? `?${fields.join("&")}` : "";
}

/** The prefix "$" keeps the browser from removing the segments "." and "..". */
function encodePathSegment(value: string | number): string {
  const segment = encodeURIComponent(value);
  return segment === "." || segment === ".." ? `$${segment}` : segment;
}

/** Percent-encodes the values that a template literal inserts into a path. */
export function encodePath(
  literals: TemplateStringsArray,
  ...values: (string | number)[]
): string {
  return String.raw(literals, ...values.map(encodePathSegment));
}
