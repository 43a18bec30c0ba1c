import type { ButtonHTMLAttributes, ComponentChildren, VNode } from "preact";
import { useId } from "preact/hooks";
import { signOut } from "../data/session";
import type { Action } from "../data/use_action";
import { ErrorMessage } from "./components";

/** A button that ignores the second click of a double click. */
export function Button(
  props: Omit<ButtonHTMLAttributes, "onClick" | "role"> & {
    onClick?: () => void;
  },
): VNode {
  return (
    <button
      type="button"
      {...props}
      onClick={(event) =>
        event.detail > 1 ? event.preventDefault() : props.onClick?.()
      }
    />
  );
}

export function ActionError({
  error,
  forbiddenText = "This token is read-only. What-ifs need the role plan.",
}: Pick<Action, "error"> & { forbiddenText?: string }): VNode {
  if (error?.status === 403) {
    return (
      <p class="row">
        <span class="error" role="alert">
          {forbiddenText}
        </span>
        <Button onClick={() => signOut()}>Use another token</Button>
      </p>
    );
  }
  const isOutcomeUnknown = error?.status === 0 || error?.status === 503;
  const advice = isOutcomeUnknown ? " The request may have taken effect." : "";
  return <ErrorMessage message={error && error.message + advice} />;
}

/**
 * Cancels a form's submit event, and returns the text of its field `name`. The
 * last render can be older, since a scanner sends Enter without any delay.
 */
export function takeSubmittedText(event: Event, name: string): string {
  event.preventDefault();
  return String(new FormData(event.target as HTMLFormElement).get(name)).trim();
}

export interface FieldProps {
  name: string;
  label: string;
  value: string;
  error?: string;
  onChange: (value: string) => void;
}

/** Puts the label above a control, and the error below it. */
function Field(
  props: FieldProps & { children: (attributes: object) => ComponentChildren },
): VNode {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{props.label}</label>
      {props.children({
        id,
        name: props.name,
        value: props.value,
        "aria-invalid": props.error !== undefined,
        "aria-describedby": props.error && `${id}-error`,
      })}
      <ErrorMessage id={`${id}-error`} message={props.error} />
    </div>
  );
}

export function TextField(
  props: FieldProps & {
    placeholder?: string;
    isSecret?: boolean;
    suggestions?: string[];
  },
): VNode {
  const listId = useId();
  return (
    <Field {...props}>
      {(attributes) => (
        <>
          <input
            {...attributes}
            {...(props.isSecret
              ? { type: "password" as const }
              : { list: props.suggestions && listId, autocomplete: "off" })}
            placeholder={props.placeholder}
            onInput={(event) => props.onChange(event.currentTarget.value)}
          />
          {props.suggestions && (
            <datalist id={listId}>
              {props.suggestions.map((name) => (
                <option value={name} />
              ))}
            </datalist>
          )}
        </>
      )}
    </Field>
  );
}

export function SelectField(
  props: FieldProps & { options: [value: string, label: string][] },
): VNode {
  return (
    <Field {...props}>
      {(attributes) => (
        <select
          {...attributes}
          onChange={(event) => props.onChange(event.currentTarget.value)}
        >
          {props.options.map(([value, label]) => (
            <option value={value}>{label}</option>
          ))}
        </select>
      )}
    </Field>
  );
}
