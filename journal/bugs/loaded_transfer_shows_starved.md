# A transfer with all parts in transit counted as starved

- **Found by** the model-run test of known leftovers: `starved_share` 1 and `oee` 0 with five parts in transit.
- **Cause.** Those parts are pending events, so the transfer's state does not have them.
- **Fix.** At each arrival the transfer adds up its starved time during that trip. As much later starved time counts as working, so totals only rise.
- **Rejected.** A message at the entry would remove the lookahead for which transfers exist. Combining the state with the pending events does not work in a
  differential what-if, where the two can belong to different tiles.
- **Test.** `TransitTimeTest` compares the working time with that of a conveyor, with stops.
- **Cost.** A record update for each part in a transfer, and a lag of up to one `travel_time` in its shares.
- **The status** has [its own fix](loaded_transfer_has_status_starved.md).
