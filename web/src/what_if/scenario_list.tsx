import type { VNode } from "preact";
import { Card, Table } from "../common/components";
import { TextField } from "../common/controls";
import { formatDateTime, localizeTimes } from "../common/format";
import { PageLink } from "../common/links";
import { replaceParameters, useLocation } from "../common/location";
import { ResourceView } from "../common/resource_card";
import { formatQuery } from "../data/api";
import type { Scenario } from "../data/types";
import { useResource } from "../data/use_resource";

const POLL_INTERVAL_MS = 2000;
const PAGE_LENGTH = 10;

export function ScenarioList(): VNode {
  const { name: selectedId, parameters } = useLocation();
  const { search = "", before } = parameters;
  const query = { limit: String(PAGE_LENGTH), search: search.trim(), before };
  const list = useResource<{ scenarios: Scenario[]; truncated: boolean }>(
    `v1/scenarios${formatQuery(query)}`,
    { pollIntervalMs: POLL_INTERVAL_MS },
  );
  return (
    <Card title="What-ifs">
      <TextField
        name="scenario-search"
        label="Find by title, planner, object or ID"
        value={search}
        onChange={(text) =>
          replaceParameters({ search: text, before: undefined })
        }
      />
      <ResourceView resource={list}>
        {({ scenarios, truncated }) => (
          <>
            <Table
              rows={scenarios.map((scenario) => [
                <div class="scenario-title">
                  <PageLink
                    to={{ kind: "scenario", name: scenario.id }}
                    isCurrent={scenario.id === selectedId}
                  >
                    {localizeTimes(scenario.text.title)}
                  </PageLink>
                  <p class="note">{formatDateTime(scenario.submitted_at)}</p>
                </div>,
                scenario.status,
              ])}
            />
            <p class="row">
              {before && (
                <PageLink to={{ parameters: { before: undefined } }}>
                  Newest
                </PageLink>
              )}
              {truncated && (
                <PageLink to={{ parameters: { before: scenarios.at(-1)?.id } }}>
                  Older
                </PageLink>
              )}
              {selectedId && (
                <PageLink to={{ name: undefined }}>Rolling forecast</PageLink>
              )}
            </p>
          </>
        )}
      </ResourceView>
    </Card>
  );
}
