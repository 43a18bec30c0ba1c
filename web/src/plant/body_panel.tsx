import type { VNode } from "preact";
import { Card, ConsistencyLabel, Table } from "../common/components";
import { formatDateTime, formatIdentifier } from "../common/format";
import { PlantLink } from "../common/links";
import { ResourceCard } from "../common/resource_card";
import type { PartAnswer, PartLocation } from "../data/types";
import type { Resource } from "../data/use_resource";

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

export function BodyPanel(props: {
  id: string;
  body: Resource<PartAnswer>;
}): VNode {
  const { id, body } = props;
  if (body.error?.status === 404) {
    return (
      <Card title={`Body ${id}`}>
        <p>No body with this ID was found at or before the selected time.</p>
      </Card>
    );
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
