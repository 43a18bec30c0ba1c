import type { VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { Card } from "../common/components";
import {
  ActionError,
  Button,
  type FieldProps,
  SelectField,
  TextField,
} from "../common/controls";
import {
  deriveLocation,
  formatLocation,
  pushLocation,
  replaceParameters,
  useLocation,
} from "../common/location";
import { ApiError, sendRequest } from "../data/api";
import { useAction } from "../data/use_action";
import type { NameIndex } from "../plant/names";
import type { PlantGeometry } from "../plant/plant_geometry";
import { ChangeEditor } from "./change_editor";
import {
  allowsPrecision,
  type ChangeFields,
  EMPTY_CHANGE,
  type FormFields,
  parseFormFields,
  type Settings,
  serializeFormFields,
} from "./form_fields";
import { validateDecreases } from "./relative_values";
import { type FieldErrors, RequestBuilder } from "./scenario_request";
import { TimeZoneNote } from "./time_zone_note";
import { resolveWatchedBodies } from "./watched_bodies";

/** Reads the URL, which is newer than the last render after a fast edit. */
function readFields(): FormFields {
  return parseFormFields(deriveLocation({}).parameters.form);
}

function updateFields(update: Partial<FormFields>): void {
  replaceParameters({
    form: serializeFormFields({ ...readFields(), ...update }),
  });
}

/** The `request_id` of each body whose submission has not succeeded. */
const pendingRequestIds = new Map<string, string>();

async function submitRequest(request: object): Promise<void> {
  const body = JSON.stringify(request);
  const requestId =
    pendingRequestIds.get(body) ??
    crypto.getRandomValues(new Uint32Array(4)).join("-");
  pendingRequestIds.set(body, requestId);
  const response = await sendRequest(`v1/scenarios?request_id=${requestId}`, {
    method: "POST",
    body,
  });
  const { id } = await response.json();
  pendingRequestIds.delete(body);
  pushLocation({ view: "what-if", kind: "scenario", name: id });
}

export function ScenarioForm(props: {
  geometry: PlantGeometry;
  names: NameIndex;
}): VNode {
  const fields = parseFormFields(useLocation().parameters.form);
  const form = useRef<HTMLFormElement>(null);
  const [errors, setErrors] = useState<FieldErrors>({});
  const submission = useAction();
  // Editing a field clears its error, but must not move the focus.
  const [rejectionCount, setRejectionCount] = useState(0);
  useLayoutEffect(() => {
    const field = form.current?.querySelector<HTMLElement>(
      "[aria-invalid=true]",
    );
    field?.focus();
    field?.parentElement?.scrollIntoView({ block: "nearest" });
  }, [rejectionCount]);
  // Back and Forward replace the fields that the errors refer to.
  useLayoutEffect(() => {
    const resetErrors = (): void => setErrors({});
    addEventListener("popstate", resetErrors);
    return () => removeEventListener("popstate", resetErrors);
  }, []);

  const rejectForm = (fieldErrors: FieldErrors): void => {
    setErrors(fieldErrors);
    setRejectionCount((count) => count + 1);
  };
  const clearErrors = (keys: string[]): void =>
    setErrors((current) =>
      Object.fromEntries(
        Object.entries(current).filter(([key]) => !keys.includes(key)),
      ),
    );
  const bindField = (name: keyof Settings, label: string): FieldProps => ({
    name,
    label,
    value: fields[name],
    error: errors[name],
    onChange: (value) => {
      updateFields({ [name]: value });
      clearErrors([name]);
    },
  });
  const editChange = (index: number, update?: Partial<ChangeFields>): void => {
    const { changes } = readFields();
    changes.splice(
      index,
      1,
      ...(update ? [{ ...changes[index], ...update }] : []),
    );
    updateFields({ changes });
    if (update)
      clearErrors(Object.keys(update).map((key) => `${index}.${key}`));
    else setErrors({});
  };
  // The URL, and so the fields, after the last accepted submission.
  const acceptedUrl = useRef("");
  const recordAcceptance = (): void => {
    acceptedUrl.current = formatLocation(deriveLocation({}));
  };
  const preventResubmission = (event: Event): void => {
    const canSubmit = (event.target as HTMLInputElement).type !== "button";
    if (canSubmit && acceptedUrl.current === formatLocation(deriveLocation({})))
      event.preventDefault();
  };
  const submitForm = async (): Promise<void> => {
    const builder = new RequestBuilder(props.names);
    const request = builder.buildRequest(readFields());
    const fieldErrors = {
      ...(await resolveWatchedBodies(builder.formIndexes)),
      ...(await validateDecreases(
        builder.formIndexes,
        props.geometry,
        readFields().parameters !== "modeled",
      )),
      ...builder.errors,
    };
    if (Object.keys(fieldErrors).length > 0) return rejectForm(fieldErrors);
    setErrors({});
    await submitRequest(request).then(recordAcceptance, (error) => {
      const isInvalid = error instanceof ApiError && error.status === 400;
      const located = isInvalid && builder.locateServerError(error.message);
      if (!located) throw error;
      rejectForm(located);
    });
  };

  return (
    <Card title="New what-if">
      <form
        ref={form}
        class="column"
        onKeyDown={(event) =>
          event.key === "Enter" && preventResubmission(event)
        }
        onClick={(event) => event.detail > 1 && preventResubmission(event)}
        onSubmit={(event) => {
          event.preventDefault();
          submission.runTask(submitForm);
        }}
      >
        <div class="field-grid settings">
          <TextField {...bindField("name", "Name")} placeholder="optional" />
          <TextField
            {...bindField("horizon", "Horizon, window or shift")}
            suggestions={["8h", "06:00-14:00", "current", "next"]}
          />
          <TextField {...bindField("replications", "Replications")} />
          <TextField
            {...bindField("target", "Target, in jobs")}
            placeholder="optional"
          />
          <TextField
            {...bindField("thresholds", "When does an object hold")}
            placeholder="store <= 0; rack >= 20"
          />
          {allowsPrecision(fields) && (
            <TextField
              {...bindField("precision", "Stop within ± jobs")}
              placeholder="never"
            />
          )}
        </div>
        <SelectField
          {...bindField("parameters", "Cycle times, failures and rework")}
          options={[
            ["estimated", "Estimated from readings, where available"],
            ["modeled", "As modeled"],
          ]}
        />
        <SelectField
          {...bindField("study", "For the first change")}
          options={[
            ["", "Simulate it"],
            ["sensitivity", "Rank the objects of an area or the plant by gain"],
            ["search", "Find the least costly value, as in 0s..2h"],
          ]}
        />
        {fields.study === "search" && (
          <TextField {...bindField("probability", "Chance of the target")} />
        )}
        {fields.changes.map((change, index) => (
          <ChangeEditor
            names={props.names}
            types={props.geometry.types}
            fields={change}
            getError={(name) => errors[`${index}.${name}`]}
            onChange={(update) => editChange(index, update)}
          />
        ))}
        <div class="field-grid">
          <Button
            onClick={() =>
              updateFields({ changes: [...fields.changes, EMPTY_CHANGE] })
            }
          >
            Add a change
          </Button>
          <Button type="submit" aria-busy={submission.isPending}>
            Run
          </Button>
        </div>
        <p class="note">
          To compare, name alternatives, or list values or starts: 20; 30; 40. A
          start counts from the beginning of a later window or shift.
        </p>
        {[fields.horizon, ...fields.changes.map(({ after }) => after)].some(
          (text) => text.includes(":"),
        ) && <TimeZoneNote revision={props.geometry.revision} />}
        <ActionError error={submission.error} />
      </form>
    </Card>
  );
}
