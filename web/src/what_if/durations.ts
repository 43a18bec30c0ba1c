const UNIT_MILLISECONDS: Record<string, number> = {
  ns: 1e-6,
  us: 1e-3,
  ms: 1,
  s: 1000,
  m: 60_000,
  h: 3_600_000,
};

/** Converts an unsigned duration such as "1h30m". Returns NaN for other text. */
export function convertToMilliseconds(duration: string): number {
  if (!/^([\d.]+[a-z]+)+$/.test(duration)) return Number.NaN;
  return [...duration.matchAll(/([\d.]+)([a-z]+)/g)].reduce(
    (sum, [, count, unit]) => sum + Number(count) * UNIT_MILLISECONDS[unit],
    0,
  );
}
