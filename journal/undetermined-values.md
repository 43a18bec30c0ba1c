# Values that the sensors do not determine

## Problem

Stores of 14 and of 300 parts between two counters give [equal readings](bugs/counters_alone_bias_forecast.md). So do
different contents of conveyors, and different repairs behind the last gate. Three tests expected the twin to find these
values, and each attempt added another guess.

## Decision

The twin keeps its guess, and KPI and forecast answers list each such value with bounds. The list follows from the plant
file, so it costs no state and no event. The bounds use only capacities and the gates' counts at the two ends of the interval.

## Options that were not built

- The extremes of the net flow since the start would give tighter bounds for a content. They need a message between the
  gates for each part, also across LPs.
- A minimum capacity for listed stores would shorten the list. But conveyors of one to three slots already give the
  plant `counted-line` an error of over 5% in work in progress.
- A stored list for each what-if. It follows from the plant revision of the fork, so a finished one derives it when it is read.
  Results of earlier releases must not change, and have none.
