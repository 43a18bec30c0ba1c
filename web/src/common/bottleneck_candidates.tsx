import type { VNode } from "preact";
import { PlantLink } from "./links";

/** Lists the stations that the data does not separate, if there are several. */
export function BottleneckCandidates(props: {
  names?: string[];
}): VNode | null {
  const { names = [] } = props;
  if (names.length < 2) return null;
  return (
    <details>
      <summary>
        Uncertain: at least {names.length} stations may gain most
      </summary>
      <ul>
        {names.map((name) => (
          <li>
            <PlantLink kind="object" name={name} />
          </li>
        ))}
      </ul>
    </details>
  );
}
