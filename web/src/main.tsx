import { render, type VNode } from "preact";
import { ClusterView } from "./cluster/cluster_view";
import { HealthBanner, HealthLine } from "./cluster/health";
import { useSourceStates } from "./cluster/source_states";
import { useStatusSamples } from "./cluster/status_samples";
import { Button } from "./common/controls";
import { PageLink } from "./common/links";
import { useLocation, VIEW_LABELS, type View } from "./common/location";
import { ResourceNotice } from "./common/resource_card";
import { encodePath } from "./data/api";
import { sessionStore, signOut } from "./data/session";
import { useStore } from "./data/store";
import type { PartAnswer } from "./data/types";
import { useStatus } from "./data/use_resource";
import { PlantView } from "./plant/plant_view";
import { SearchForm } from "./plant/search_form";
import { useInstant, useTimeSelection } from "./plant/time_selection";
import { usePlant } from "./plant/use_plant";
import { SignInForm } from "./sign_in_form";
import { WhatIfView } from "./what_if/what_if_view";
import "./styles/base.css";
import "./styles/components.css";
import "./styles/views.css";

const BODY_POLL_INTERVAL_MS = 1000;
const MAX_LOCATION_COUNT = 2000;

function Dashboard({ isSignedIn }: { isSignedIn: boolean }): VNode {
  const { view, kind, name = "" } = useLocation();
  const polledStatus = useStatus();
  const samples = useStatusSamples(polledStatus.data);
  const status = { ...polledStatus, data: useSourceStates(polledStatus.data) };
  const selection = useTimeSelection(status.data);
  const { plant, map } = usePlant(selection, status.data);
  // The search field reports an unknown ID, and the plant view shows the body.
  const body = useInstant<PartAnswer>(
    status.data && kind === "body" ? encodePath`v1/parts/${name}` : undefined,
    selection,
    BODY_POLL_INTERVAL_MS,
    { limit: String(MAX_LOCATION_COUNT), ignore_case: "true" },
  );

  const renderView = (): VNode => {
    if (view === "cluster") {
      return <ClusterView status={status} samples={samples} />;
    }
    if (!plant.data || !status.data) {
      return (
        <main>
          <ResourceNotice resource={status.data ? plant : status} />
        </main>
      );
    }
    return view === "what-if" ? (
      <WhatIfView {...plant.data} />
    ) : (
      <PlantView
        geometry={plant.data.geometry}
        map={map}
        status={status.data}
        selection={selection}
        body={body}
      />
    );
  };

  return (
    <>
      <header>
        <h1>twinwarp</h1>
        <nav>
          {Object.entries(VIEW_LABELS).map(([target, label]) => (
            <PageLink to={{ view: target as View }} isCurrent={target === view}>
              {label}
            </PageLink>
          ))}
        </nav>
        {plant.data && (
          <SearchForm
            names={plant.data.names}
            unknownId={body.error?.status === 404 ? name : undefined}
          />
        )}
        <HealthLine status={status} />
        {isSignedIn && <Button onClick={() => signOut()}>Sign out</Button>}
      </header>
      <HealthBanner status={status} />
      {renderView()}
    </>
  );
}

function Application(): VNode {
  const { token, signInReason } = useStore(sessionStore);
  return signInReason === undefined ? (
    <Dashboard isSignedIn={token !== undefined} />
  ) : (
    <SignInForm reason={signInReason} />
  );
}

render(<Application />, document.body);
