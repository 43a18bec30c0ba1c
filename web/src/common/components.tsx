import type { ComponentChildren, VNode } from "preact";
import type { Answer } from "../data/types";
import { formatDateTime, formatIdentifier, localizeTimes } from "./format";
import { getStatusColor } from "./statuses";

export function Card(props: {
  title: string;
  class?: string;
  children: ComponentChildren;
}): VNode {
  return (
    <section class={`card ${props.class ?? ""}`} aria-label={props.title}>
      <h2>{props.title}</h2>
      {props.children}
    </section>
  );
}

export function ErrorMessage(props: {
  id?: string;
  message?: string;
}): VNode | null {
  return props.message ? (
    <p id={props.id} class="error" role="alert">
      {localizeTimes(props.message)}
    </p>
  ) : null;
}

export function Table(props: {
  columns?: string[];
  rows: ComponentChildren[][];
  emptyText?: string;
}): VNode {
  if (props.rows.length === 0) {
    return <p class="note">{props.emptyText ?? "None"}</p>;
  }
  return (
    <div class="table-scroller">
      <table>
        <thead>
          <tr>
            {props.columns?.map((column) => (
              <th>{column}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {props.rows.map((cells) => (
            <tr>
              {cells.map((cell) => (
                <td>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export type Tile = [label: string, value: string, note?: string];

export function Tiles({ values }: { values: Tile[] }): VNode {
  return (
    <dl class="tiles">
      {values.map(([label, value, note]) => (
        <div>
          <dt>{label}</dt>
          <dd>{value}</dd>
          {note && <dd class="note">{note}</dd>}
        </div>
      ))}
    </dl>
  );
}

export function StatusLabel({ name }: { name: string }): VNode {
  return (
    <span class="status-label">
      <i style={{ background: getStatusColor(name) }} />
      {formatIdentifier(name)}
    </span>
  );
}

export function ConsistencyLabel({ answer }: { answer: Answer }): VNode {
  return (
    <p class="consistency">
      <b class={`badge ${answer.consistency}`}>{answer.consistency}</b>
      {formatDateTime(answer.time)}
      {answer.commit_point &&
        `, forecast from ${formatDateTime(answer.commit_point)}`}
    </p>
  );
}
