# A transfer with all parts in transit had the status `starved`

- **Found by** the model-run test of known leftovers.
- **Cause.** Parts in transit are pending events, and the status is a function of the state.
- **Fix.** In the live plant, the sender tells the transfer each part's arrival time, and the status is `working` until the last one.
  The rolling forecast derives the status from its pending events. Earlier history has no such record, and keeps its answers.
- **Test.** `TransitTimeTest.TransferHasTheStatusOfAConveyor`, in both modes. Only the script was run without the fix.
- **Cost.** One more event without delay for each part and transfer in the live plant, often between LPs. Record kind 84 in model version 4.
  Speed and rollbacks were not measured. Forecasts have no further event.
- **Left.** The transfer's `parts` and `part_count` omit the parts in transit.
- **Fixed since.** The state has them; see [transfer_omits_parts_in_transit](transfer_omits_parts_in_transit.md).
