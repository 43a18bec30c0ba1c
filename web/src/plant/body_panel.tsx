import type { VNode } from "preact";
import { ConsistencyLabel, Table } from "../common/components";
import { formatDateTime, formatIdentifier } from "../common/format";
import { PlantLink } from "../common/links";
import { ResourceCard } from "../common/resource_card";
import { formatQuery } from "../data/api";
import type { Order, PartAnswer, PartLocation } from "../data/types";
import { type Resource, useResource } from "../data/use_resource";
import type { TimeSelection } from "./time_selection";

const FLAG_DESCRIPTIONS = {
  unlocated: "A sensor saw another body here; the real position is unknown",
  overdue: "The sensor here reports fewer bodies than the model holds",
  adopted: "A sensor reported this body, which the model did not know",
  needs_rework: "The body is marked for rework",
} as const;

export function BodyFlags({ part }: { part: PartLocation }): VNode {
  return (
    <>
      {Object.entries(FLAG_DESCRIPTIONS)
        .filter(([flag]) => part[flag as keyof typeof FLAG_DESCRIPTIONS])
        .map(([flag, description]) => (
          <b class="badge warning" title={description}>
            {formatIdentifier(flag)}
          </b>
        ))}
    </>
  );
}

function BodyPosition({ body }: { body: PartAnswer }): VNode {
  const { departure } = body;
  if (departure) {
    return (
      <p class="position">
        <b class={departure.fate === "unaccounted" ? "badge warning" : "badge"}>
          {departure.fate}
        </b>
        at{" "}
        <PlantLink
          kind="object"
          name={departure.object}
          namedAt={departure.time}
        />
        , {formatDateTime(departure.time)}
      </p>
    );
  }
  const [part] = body.locations;
  const link = (
    <PlantLink
      kind="object"
      name={part.object}
      namedAt={body.last_seen ?? body.time}
    />
  );
  if (body.exit_predicted && body.last_seen) {
    return (
      <p class="position">
        Predicted to leave the plant from {link} at about{" "}
        {formatDateTime(body.last_seen)}
      </p>
    );
  }
  if (body.renamed_to) {
    return (
      <p class="position">
        Got the real ID <PlantLink kind="body" name={body.renamed_to} />
      </p>
    );
  }
  if (!body.present) {
    return (
      <p class="position">
        Left the plant from {link}
        {body.last_seen && ` after ${formatDateTime(body.last_seen)}`}. Its fate
        is unknown: it may have been shipped, scrapped, assembled or withdrawn.
      </p>
    );
  }
  const movement = part.in_transit ? "On its way to" : "At";
  return (
    <p class="position">
      <BodyFlags part={part} />
      {part.unlocated ? "Last placed at" : movement} {link}
    </p>
  );
}

/** Shows the order of a body that has not been in the plant. */
function AbsentBodyPanel(props: {
  id: string;
  selection: TimeSelection;
}): VNode {
  const { id, selection } = props;
  const at = selection.isForecast ? undefined : selection.time;
  const list = useResource<{ orders: Order[] }>(
    `v1/orders${formatQuery({ at })}`,
  );
  const order = list.data?.orders.find(
    (entry) => entry.id.toUpperCase() === id.toUpperCase(),
  );
  return (
    <ResourceCard title={`Body ${id}`} resource={list}>
      {() =>
        order ? (
          <Table
            rows={[
              ["order", order.id],
              ["status", order.status],
              ["reason", order.reason],
              ["source", <PlantLink kind="object" name={order.source} />],
              ["sequence", String(order.sequence)],
              ["due", order.due && formatDateTime(order.due)],
            ].filter(([, value]) => value !== undefined)}
          />
        ) : (
          <p>No body with this ID was found at or before the selected time.</p>
        )
      }
    </ResourceCard>
  );
}

export function BodyPanel(props: {
  id: string;
  selection: TimeSelection;
  body: Resource<PartAnswer>;
}): VNode {
  const { id, body } = props;
  if (body.error?.status === 404) {
    return <AbsentBodyPanel key={id} id={id} selection={props.selection} />;
  }
  return (
    <ResourceCard
      title={`Body ${body.data?.id ?? id}`}
      class={body.data?.consistency}
      resource={body}
    >
      {(data) => (
        <>
          <ConsistencyLabel answer={data} />
          <BodyPosition body={data} />
          {data.locations.slice(0, 1).map(({ variant, color }) => (
            <p>
              {variant}, {color}
            </p>
          ))}
          <Table
            emptyText="No locations are retained"
            columns={["Arrival", "Object"]}
            rows={data.locations.map(({ arrival_time, object }, index) => [
              formatDateTime(arrival_time),
              <PlantLink
                kind="object"
                name={object}
                namedAt={
                  data.locations[index - 1]?.arrival_time ??
                  data.departure?.time ??
                  data.last_seen ??
                  data.time
                }
              />,
            ])}
          />
          {data.truncated && <p class="note">Earlier objects are omitted.</p>}
        </>
      )}
    </ResourceCard>
  );
}
