import {
  Chart,
  type ChartDataset,
  Filler,
  Legend,
  LinearScale,
  LineController,
  LineElement,
  PointElement,
  Tooltip,
} from "chart.js";
import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { formatClockTime, formatDateTime, formatTimeRange } from "./format";

Chart.register(
  Filler,
  Legend,
  LinearScale,
  LineController,
  LineElement,
  PointElement,
  Tooltip,
);

type Values = (number | null)[];

export interface Series {
  label: string;
  /** #rrggbb */
  color: string;
  values: Values;
  /** The bounds of a shaded interval. */
  lows?: Values;
  highs?: Values;
}

interface TimeChartProps {
  title: string;
  /** Milliseconds since the Unix epoch. */
  times: number[];
  series: Series[];
  formatValue: (value: number) => string;
  /** The value axis need not include 0. */
  fitsValues?: boolean;
}

function createDatasets(
  times: number[],
  { label, color, values, lows, highs }: Series,
): ChartDataset<"line">[] {
  const createPoints = (column: Values): { x: number; y: number }[] =>
    column.map((y, index) => ({ x: times[index], y: y ?? Number.NaN }));
  const line = {
    label,
    data: createPoints(values),
    borderColor: color,
    backgroundColor: color,
    borderWidth: 2,
    // A value between two gaps has no line segment.
    pointRadius: values.map((_, index) =>
      (values[index - 1] ?? values[index + 1] ?? null) === null ? 2 : 0,
    ),
  };
  if (!lows || !highs) return [line];
  const bound = { borderWidth: 0, backgroundColor: `${color}30` };
  return [
    line,
    { ...bound, data: createPoints(lows) },
    { ...bound, data: createPoints(highs), fill: "-1" },
  ];
}

export function TimeChart(props: TimeChartProps): VNode {
  const canvas = useRef<HTMLCanvasElement>(null);
  const chart = useRef<Chart<"line"> | null>(null);
  const { title, times, series, formatValue } = props;
  useEffect(() => {
    if (!canvas.current) return;
    chart.current = new Chart(canvas.current, {
      type: "line",
      data: { datasets: [] },
      options: {
        animation: false,
        maintainAspectRatio: false,
        elements: { point: { radius: 0 } },
        interaction: { mode: "index", intersect: false },
        scales: {
          x: {
            type: "linear",
            bounds: "data",
            ticks: {
              count: 5,
              maxRotation: 0,
              callback: (time) => formatClockTime(time),
            },
          },
          y: {
            beginAtZero: !props.fitsValues,
            ticks: { callback: (value) => formatValue(Number(value)) },
          },
        },
        plugins: {
          legend: {
            align: "end",
            labels: { boxHeight: 2, filter: (item) => Boolean(item.text) },
          },
          tooltip: {
            filter: (item) => Boolean(item.dataset.label),
            callbacks: {
              title: ([item]) => formatDateTime(item?.parsed.x ?? 0),
              label: (item) =>
                `${item.dataset.label}: ${formatValue(item.parsed.y ?? 0)}`,
            },
          },
        },
      },
    });
    return () => chart.current?.destroy();
  }, [formatValue]);
  useEffect(() => {
    if (!chart.current) return;
    chart.current.data.datasets = series.flatMap((entry) =>
      createDatasets(times, entry),
    );
    chart.current.update();
  });
  return (
    <figure>
      <div class="chart">
        <canvas ref={canvas} role="img" aria-label={title} />
      </div>
      <figcaption class="note">
        {times.length > 0 && formatTimeRange(times[0], times[times.length - 1])}
      </figcaption>
    </figure>
  );
}
