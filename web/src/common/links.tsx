import type { ComponentChildren, VNode } from "preact";
import {
  deriveLocation,
  formatLocation,
  type PageLocation,
  pushLocation,
  useLocation,
} from "./location";

export type SelectionKind = "object" | "area" | "body";

/** `named_at` is when `name` applied, if not at the selected time. */
function createSelection(
  kind: SelectionKind,
  name?: string,
  named_at?: string,
): Partial<PageLocation> {
  const parameters = { named_at, selected_as: undefined };
  return { view: "plant", kind: name ? kind : undefined, name, parameters };
}

/** Without a `name`, selects the whole plant. */
export function selectInPlant(kind: SelectionKind, name?: string): void {
  pushLocation(createSelection(kind, name));
}

/** A link that keeps the state which `to` does not name. */
export function PageLink(props: {
  to: Partial<PageLocation>;
  isCurrent?: boolean;
  children: ComponentChildren;
}): VNode {
  useLocation();
  return (
    <a
      href={formatLocation(deriveLocation(props.to))}
      aria-current={props.isCurrent ? "page" : undefined}
    >
      {props.children}
    </a>
  );
}

export function PlantLink(props: {
  kind: SelectionKind;
  name: string;
  namedAt?: string;
}): VNode {
  return (
    <PageLink to={createSelection(props.kind, props.name, props.namedAt)}>
      {props.name}
    </PageLink>
  );
}
