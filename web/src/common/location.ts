import { formatQuery, type QueryParameters } from "../data/api";
import { Store, useStore } from "../data/store";

// Browsers refuse more than 100 history updates in 10 s.
const URL_UPDATE_INTERVAL_MS = 120;

export const VIEW_LABELS = {
  plant: "Plant",
  "what-if": "What-if",
  cluster: "Cluster",
};
export type View = keyof typeof VIEW_LABELS;

/** The page's state in the URL fragment: #VIEW/KIND/NAME?PARAMETERS. */
export interface PageLocation {
  view: View;
  kind?: string;
  name?: string;
  parameters: QueryParameters;
}

export function formatLocation(page: PageLocation): string {
  const { view, kind, name, parameters } = page;
  const selection = name ? `/${kind}/${encodeURIComponent(name)}` : "";
  return `#${view}${selection}${formatQuery(parameters)}`;
}

/** Returns `text` unchanged if it is malformed, as in a truncated link. */
function decodeName(text: string): string {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function parseLocation(): PageLocation {
  const [path, query] = location.hash.slice(1).split("?");
  const [view, kind, name] = path.split("/");
  return {
    view: Object.hasOwn(VIEW_LABELS, view) ? (view as View) : "plant",
    ...(name && { kind, name: decodeName(name) }),
    // A plus sign is literal, as in the UTC offset +01:00.
    parameters: Object.fromEntries(
      new URLSearchParams(query?.replaceAll("+", "%2B")),
    ),
  };
}

const locationStore = new Store(parseLocation());
const lastLocations = new Map<View, PageLocation>();
let urlUpdateTimer: number | undefined;

function setLocation(page: PageLocation): void {
  lastLocations.set(locationStore.value.view, locationStore.value);
  locationStore.setValue(page);
}

function cancelUrlUpdate(): void {
  clearTimeout(urlUpdateTimer);
  urlUpdateTimer = undefined;
}

function updateUrl(): void {
  cancelUrlUpdate();
  history.replaceState(null, "", formatLocation(locationStore.value));
}

// Unlike hashchange, popstate fires before a pending update of the URL can.
addEventListener("popstate", () => {
  cancelUrlUpdate();
  setLocation(parseLocation());
});
// A click may follow a link, which leaves the current history entry.
addEventListener("click", () => urlUpdateTimer && updateUrl(), true);

export function useLocation(): PageLocation {
  return useStore(locationStore);
}

/** Returns the current location with `change`, or the last one of its view. */
export function deriveLocation(change: Partial<PageLocation>): PageLocation {
  const current = locationStore.value;
  const { view = current.view } = change;
  const base = view === current.view ? current : lastLocations.get(view);
  const parameters = { ...base?.parameters, ...change.parameters };
  return { ...base, ...change, view, parameters };
}

/** Adds an entry to the browser's history. */
export function pushLocation(change: Partial<PageLocation>): void {
  if (urlUpdateTimer) updateUrl();
  const page = deriveLocation(change);
  if (formatLocation(page) === formatLocation(locationStore.value)) return;
  history.pushState(null, "", formatLocation(page));
  setLocation(page);
}

/** Changes the current history entry, as for each keystroke. */
export function replaceLocation(change: Partial<PageLocation>): void {
  setLocation(deriveLocation(change));
  urlUpdateTimer ??= setTimeout(updateUrl, URL_UPDATE_INTERVAL_MS);
}

export function replaceParameters(parameters: QueryParameters): void {
  replaceLocation({ parameters });
}
