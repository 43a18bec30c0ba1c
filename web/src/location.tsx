import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";

/** The page's state in the URL fragment: #VIEW/KIND/NAME. */
export interface PageLocation {
  view: string;
  kind?: string;
  name?: string;
}

export function formatLocation({ view, kind, name }: PageLocation): string {
  return name ? `#${view}/${kind}/${encodeURIComponent(name)}` : `#${view}`;
}

function parseLocation(): PageLocation {
  const [view, kind, name] = location.hash.slice(1).split("/");
  return { view: view || "plant", kind, name: decodeURIComponent(name ?? "") };
}

export function useLocation(): PageLocation {
  const [current, setCurrent] = useState(parseLocation);
  useEffect(() => {
    const updateLocation = (): void => setCurrent(parseLocation());
    addEventListener("hashchange", updateLocation);
    return () => removeEventListener("hashchange", updateLocation);
  }, []);
  return current;
}

export type SelectionKind = "object" | "area" | "body";

export function selectInPlant(kind: SelectionKind, name?: string): void {
  location.hash = formatLocation({ view: "plant", kind, name });
}

export function PlantLink(props: { kind: SelectionKind; name: string }): VNode {
  return <a href={formatLocation({ view: "plant", ...props })}>{props.name}</a>;
}
