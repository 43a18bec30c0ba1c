const TOKEN_KEY = "twinwarp-token";

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** Keeps the bearer token until the tab is closed. */
export function storeToken(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Throws ApiError unless the status is 2xx. */
export async function sendRequest(
  path: string,
  options: RequestInit = {},
): Promise<Response> {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    ...options,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
  });
  if (response.ok) return response;
  throw new ApiError(response.status, (await response.json()).error.message);
}

/** Percent-encodes the values that a template literal inserts into a path. */
export function encodePath(
  literals: TemplateStringsArray,
  ...values: (string | number)[]
): string {
  return String.raw(literals, ...values.map(encodeURIComponent));
}
