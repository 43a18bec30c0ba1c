import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { useLocation } from "../common/location";
import { ResourceCard } from "../common/resource_card";
import type { Forecast } from "../data/types";
import { useResource } from "../data/use_resource";
import type { NameIndex } from "../plant/names";
import type { PlantGeometry } from "../plant/plant_geometry";
import { ForecastRecordCard } from "./forecast_record";
import { ScenarioDetails } from "./scenario_details";
import { ScenarioForm } from "./scenario_form";
import { ScenarioList } from "./scenario_list";
import { ResultCards } from "./scenario_result";

const FORECAST_PATH = "v1/forecast";
const FORECAST_OPTIONS = { pollIntervalMs: 10_000, followsCommit: true };

function ForecastDetails(): VNode {
  const forecast = useResource<Forecast>(FORECAST_PATH, FORECAST_OPTIONS);
  return (
    <>
      <ResourceCard title="Rolling forecast" resource={forecast}>
        {() => (
          <p class="note">
            The plant without changes, from a recent commit point.
          </p>
        )}
      </ResourceCard>
      <ResultCards
        path={FORECAST_PATH}
        options={FORECAST_OPTIONS}
        resource={forecast}
      />
      <ForecastRecordCard />
    </>
  );
}

export function WhatIfView(props: {
  geometry: PlantGeometry;
  names: NameIndex;
}): VNode {
  const { name: id } = useLocation();
  const details = useRef<HTMLDivElement>(null);
  // On a narrow screen the result is below the form and the list.
  useEffect(() => {
    if (id) details.current?.scrollIntoView();
  }, [id]);
  return (
    <main class="what-if-view">
      <div class="column">
        <ScenarioForm {...props} />
        <ScenarioList />
      </div>
      <div ref={details} class="column scenario-details">
        {id ? <ScenarioDetails key={id} id={id} /> : <ForecastDetails />}
      </div>
    </main>
  );
}
