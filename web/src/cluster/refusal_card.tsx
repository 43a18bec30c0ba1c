import type { VNode } from "preact";
import { Table } from "../common/components";
import { formatDateTime, formatNodes, formatNumber } from "../common/format";
import { PageLink } from "../common/links";
import { useLocation } from "../common/location";
import { ResourceCard, ResourceView } from "../common/resource_card";
import { formatQuery } from "../data/api";
import type { Refusals } from "../data/types";
import { type Resource, useResource } from "../data/use_resource";

// The request involves every node.
const POLL_INTERVAL_MS = 5000;
const OTHER_SOURCES = "(other)";

function useRefusals(limit: number, source?: string): Resource<Refusals> {
  return useResource<Refusals>(
    `v1/refusals${formatQuery({ limit: String(limit), source })}`,
    { pollIntervalMs: POLL_INTERVAL_MS },
  );
}

function describeEmptyList({ counts, missing_nodes }: Refusals): string {
  if (Object.keys(counts).length > 0)
    return "No longer kept: newer refusals have displaced them.";
  return missing_nodes.length > 0 ? "None on the nodes that answered" : "None";
}

function CountTable({ refusals }: { refusals: Refusals }): VNode {
  const prefix = refusals.missing_nodes.length > 0 ? "at least " : "";
  const sources = Object.entries(refusals.counts).map(([source, counts]) => ({
    source,
    counts: Object.entries(counts),
    total: Object.values(counts).reduce((sum, count) => sum + count, 0),
  }));
  return (
    <Table
      columns={["Source", "Refused", "By code"]}
      emptyText={describeEmptyList(refusals)}
      rows={sources
        .sort((left, right) => right.total - left.total)
        .map(({ source, counts, total }) => [
          <div class="source-name">
            <PageLink to={{ kind: "source", name: source }}>{source}</PageLink>
          </div>,
          prefix + formatNumber(total),
          counts
            .map(([code, count]) => `${code} ${formatNumber(count)}`)
            .join(", "),
        ])}
    />
  );
}

function NewestRefusals({ source }: { source: string }): VNode {
  return (
    <ResourceView resource={useRefusals(20, source)}>
      {(data) => (
        <Table
          columns={["Refused at", "Code", "Message"]}
          emptyText={describeEmptyList(data)}
          rows={data.refusals.map(({ refused_at, code, message }) => [
            formatDateTime(refused_at),
            code,
            message,
          ])}
        />
      )}
    </ResourceView>
  );
}

export function RefusalCard(): VNode {
  const { name: source } = useLocation();
  return (
    <ResourceCard title="Refused readings" resource={useRefusals(0)}>
      {(data) => (
        <>
          {data.missing_nodes.length > 0 && (
            <p class="error">
              Unknown: the refusals of {formatNodes(data.missing_nodes)}, which
              did not answer.
            </p>
          )}
          <CountTable refusals={data} />
          {data.complete_since && (
            <p class="note">
              A node counts from its start, so refusals before{" "}
              {formatDateTime(data.complete_since)} may be missing.
            </p>
          )}
          {source === OTHER_SOURCES && (
            <p class="note">
              {OTHER_SOURCES} counts the sources beyond a node's first 1,000.
              GET /v1/refusals lists their refusals under their own names.
            </p>
          )}
          {source && source !== OTHER_SOURCES && (
            <>
              <h3>Newest of {source}</h3>
              <NewestRefusals source={source} />
              <p class="note">
                Only the first 100 refusals of each request are kept.
              </p>
            </>
          )}
        </>
      )}
    </ResourceCard>
  );
}
