# The observed share of KPIs

## The problem

A gateway was offline for 10 minutes. The shift report gave its station 0% down and an OEE of 0.98, where the truth was 38%
and 0.62, and nothing marked it. A restore from an older backup had the same effect, and status did not mention it.

## The rule

An object is observed while the model uses its sensors: each gate is closed, a verdict sensor has a verdict, no `fault` or
`running` sensor has bad quality, and one of them has reported. The states already had all of that, so model version 4's states
convert without waiting for new readings. One record of 32 bytes for each observed object accumulates the time. It changes
only when observation starts or stops.

The record counts whole milliseconds of the object's time in service, which is also the denominator. A wholly observed
interval then gives exactly 1, and the command and the dashboard need no tolerance.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Why |
|---|---|---|
| Source of the figure | Scan the interval's readings | A KPI costs two samples, whatever the interval's length. |
| | Keep lost holds in the control register | It misses bad quality, and a replay could not reproduce it. |
| Counters | Two more fields in `KpiCounters` | Stored what-if requests contain that layout, and each sample of a forecast would grow by a sixth. |
| Denominator | The time since 1970 | With 60,000 objects, the sums overflow after about 85 edits in one interval. |
| No sensors | 1 or 0 | 1 presents the model as measured. With 0, a plant with one plain conveyor is never wholly observed. It is `null`. |
| A `fault` sensor without a reading | Always unobserved | This was the first plan. But the generated readings, like many PLCs, report only changes, so a station with a working counter would be unobserved until its first failure. |
| Such a sensor after a lost hold | Unobserved until its next reading | The same, after any outage of 11 s. The return of the object's gate ends it. |
| | Repeat its last value when the source holds again | That invents a reading if the source dropped a change. |

If a station's gate and its `fault` sensor have different sources, both lose their holds and only the gate's returns, the station
counts as observed. Its jobs are then measured, but a stop shows as `starved` or `blocked`.

## The gap of a restore

Each node restores alone and must write equal bytes, so a restore cannot record the time of day. It stores the gap with an open
end in the settings, which backups contain, and the first epoch ends it. The list of downtimes could not serve: it is empty
without a retention, omits short intervals, and a shorter retention clears it.
