import type { VNode } from "preact";
import { Table } from "../common/components";
import { formatDateTime, MISSING_VALUE } from "../common/format";
import { PlantLink } from "../common/links";
import type { DueEstimate, ScenarioResult } from "../data/types";
import { formatRunCount } from "./result_answers";

const MAX_ROW_COUNT = 100;

export function countUndecidedOrders(orders: DueEstimate[]): number {
  return orders.filter((order) => order.on_time_probability === null).length;
}

/** Lists the orders that are late in some run, in the order of their due times. */
export function DueOrderTable({ result }: { result: ScenarioResult }): VNode {
  const { orders = [], replication_count: runCount } = result;
  const endangered = orders.filter(
    (order) => (order.on_time_probability ?? 1) < 1,
  );
  const unknownCount = countUndecidedOrders(orders);
  const hasBaseline = orders.some(({ baseline }) => baseline);
  const formatOnTime = (estimate?: DueEstimate): string =>
    estimate?.on_time_probability == null
      ? MISSING_VALUE
      : formatRunCount(estimate.on_time_probability, runCount);
  const columns = ["Order", "Due", "Leaves, P50", "On time"];
  return (
    <>
      <p>
        {result.late_order_count} of the {orders.length} orders that are due
        first will probably be late.
        {unknownCount > 0 &&
          ` The simulated time does not decide ${unknownCount} of them.`}
        {endangered.length > MAX_ROW_COUNT &&
          ` The table has the first ${MAX_ROW_COUNT} of ${endangered.length}.`}
      </p>
      <Table
        columns={hasBaseline ? [...columns, "In the baseline"] : columns}
        emptyText="No order is late in any run."
        rows={endangered
          .slice(0, MAX_ROW_COUNT)
          .map((order) => [
            <PlantLink kind="body" name={order.id} />,
            formatDateTime(order.due),
            order.departure.p50
              ? formatDateTime(order.departure.p50)
              : MISSING_VALUE,
            formatOnTime(order),
            ...(hasBaseline ? [formatOnTime(order.baseline)] : []),
          ])}
      />
    </>
  );
}
