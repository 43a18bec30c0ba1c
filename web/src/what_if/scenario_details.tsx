import type { VNode } from "preact";
import { ErrorMessage } from "../common/components";
import { ActionError, Button } from "../common/controls";
import { localizeTimes } from "../common/format";
import { ResourceCard } from "../common/resource_card";
import { encodePath, sendRequest } from "../data/api";
import type { Scenario } from "../data/types";
import { useAction } from "../data/use_action";
import { useResource } from "../data/use_resource";
import { ResultCards } from "./scenario_result";

function isFinished({ status }: Scenario): boolean {
  return status !== "queued" && status !== "running";
}

const POLL_OPTIONS = { pollIntervalMs: 400, isFinal: isFinished };

/** A plain link could not send the token. */
async function downloadFile(path: string): Promise<void> {
  const response = await sendRequest(path);
  const disposition = response.headers.get("Content-Disposition") ?? "";
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await response.blob());
  link.download = /filename="(.*)"/.exec(disposition)?.[1] ?? "";
  link.click();
  URL.revokeObjectURL(link.href);
}

export function ScenarioDetails({ id }: { id: string }): VNode {
  const path = encodePath`v1/scenarios/${id}`;
  const scenario = useResource<Scenario>(`${path}?detail=full`, POLL_OPTIONS);
  const { runTask, error } = useAction();
  const download = useAction();
  const title = localizeTimes(scenario.data?.text.title ?? id);
  return (
    <>
      <ResourceCard title={title} resource={scenario}>
        {(data) => (
          <>
            <p class="row">
              <b role="status">{data.status}</b>
              {data.text.changes.map((change) => (
                <span class="change">{change}</span>
              ))}
              {!isFinished(data) && <progress value={data.progress} />}
              {!isFinished(data) && (
                <Button
                  onClick={() =>
                    runTask(() => sendRequest(path, { method: "DELETE" }))
                  }
                >
                  Cancel
                </Button>
              )}
              {data.result && (
                <Button
                  onClick={() =>
                    download.runTask(() => downloadFile(`${path}/csv`))
                  }
                >
                  {data.status === "done" ? "Export CSV" : "Export partial CSV"}
                </Button>
              )}
            </p>
            <ErrorMessage message={data.error?.message} />
            <ActionError error={error} />
            <ActionError error={download.error} />
          </>
        )}
      </ResourceCard>
      <ResultCards path={path} options={POLL_OPTIONS} resource={scenario} />
    </>
  );
}
