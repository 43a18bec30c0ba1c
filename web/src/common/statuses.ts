/** Object statuses, with their letters in GET /v1/map. */
export const STATUSES = [
  { letter: "w", name: "working", color: "#1b9e77" },
  { letter: "s", name: "starved", color: "#a9cdea" },
  { letter: "b", name: "blocked", color: "#f0b429" },
  { letter: "d", name: "down", color: "#d7301f" },
  { letter: "u", name: "setup", color: "#2166ac" },
  { letter: "o", name: "off_shift", color: "#b8bec7" },
  { letter: "f", name: "failed", color: "#1a1a1a" },
  // The map lists these objects by name instead.
  { letter: "x", name: "out_of_service", color: "#8c6d5a" },
] as const;

export function getStatusColor(name: string): string {
  return (
    STATUSES.find((status) => status.name === name)?.color ?? "transparent"
  );
}
