import type { VNode } from "preact";
import { formatLocation } from "./location";
import type { PlantGeometry } from "./plant_geometry";
import { ScenarioForm } from "./scenario_form";

export function WhatIfView(props: {
  geometry: PlantGeometry;
  scenarioId?: string;
}): VNode {
  return (
    <main class="what-if-view">
      <ScenarioForm
        geometry={props.geometry}
        onSubmitted={(name) => {
          location.hash = formatLocation({ view: "what-if", kind: "id", name });
        }}
      />
    </main>
  );
}
