import type { ComponentChildren, VNode } from "preact";
import { formatDateTime } from "./format";
import { STATUSES } from "./statuses";
import type { Answer } from "./types";

export function Card(props: {
  title: string;
  class?: string;
  error?: Error;
  children: ComponentChildren;
}): VNode {
  return (
    <section class={`card ${props.class ?? ""}`} aria-label={props.title}>
      <h2>{props.title}</h2>
      <ErrorMessage error={props.error} />
      {props.children}
    </section>
  );
}

export function ErrorMessage({ error }: { error?: Error }): VNode | null {
  return error ? (
    <p class="error" role="alert">
      {error.message}
    </p>
  ) : null;
}

export function Table(props: {
  columns?: string[];
  rows: ComponentChildren[][];
}): VNode {
  if (props.rows.length === 0) return <p class="note">None</p>;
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

export function Tiles({ values }: { values: [string, string][] }): VNode {
  return (
    <dl class="tiles">
      {values.map(([label, value]) => (
        <div>
          <dt>{label}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

export function StatusLabel({ name }: { name: string }): VNode {
  const background = STATUSES.find((status) => status.name === name)?.color;
  return (
    <span class="status-label">
      <i style={{ background }} />
      {name.replace("_", " ")}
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
