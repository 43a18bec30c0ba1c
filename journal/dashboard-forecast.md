# The dashboard at a forecast time

## Problem

The page treated every answer with an explicit time as final. That holds only for committed times: an
open forecast said "Down: None" forever after a stop. And a body that is absent at a forecast time was
reported as having left from where it is now, because a forecast records no departures.

## Following the forecast

| Option | Forecast reads for each page and forecast (50 s), by arithmetic |
|---|---|
| Poll as at the commit point | 40 for the map, alarms and diagnostics; each is a simulation, and the cluster runs two at a time |
| Read again when `/v1/forecast` names a new start (chosen) | 3 |

The old answer stays visible meanwhile, and is marked stale after 3 s or with the forecast itself.

## The predicted exit

| Option | Cost |
|---|---|
| Record all departures in the forecast | State that grows with the horizon, in every checkpoint, for a rare question. Not built. |
| Run a what-if that watches the body | The whole horizon again, and the role `plan`. It is the test's oracle. |
| Bisect forecast reads (chosen) | About 22 reads for 7 h at a precision of 100 ms: 0.26 s on the car plant (one request, one node on a busy machine). 13.5 to 16.2 s on the reference plant with one node (three requests): each read simulates all 60,000 objects from a checkpoint. One run of the last checkpoint interval with a watch would replace about 14 of the reads; not built. |

"Present" is not monotonic for a body that enters during the forecast, so the bisected predicate is "present,
or not yet released by its source". All reads must come from one forecast, or the request gets 503. So does a
body that a reader identified after the forecast started: it is absent from that forecast, but has not left.

## Body IDs in another case

Upper-casing in the page would miss IDs of mixed case, and IDs that differ only in case are different bodies.
So the node tries the exact ID, then the present bodies ignoring case, then upper case; departures are stored by
a hash of the exact ID. A what-if's request stays exact. The form resolves the ID first, and a result with
probability 0 is checked against the state at its start.
