# Cases that the fixes leave

Many files in [bugs/](bugs) name a case that their fix does not cover. A model compared each with the promises of 37eeff9.
A case that it reproduced has an "Expected failure" in its file and an entry in the known issues. One that a later fix covers has
"Fixed since". The rest are below. They were judged from the journal alone, without a run.

## They break a promise, and have no test

| Case | File |
|---|---|
| `feed` misses a correction whose response is lost, if it and a later reading are sealed before the retry | [feed-miscounts-resends](bugs/feed-miscounts-resends.md) |
| Repeated overloads can exceed `memory_budget`, since queries, repairs, backups and the log hold a whole compressed segment or tail | [overload_exceeds_memory](bugs/overload_exceeds_memory.md) |
| The lag can grow with a very large plan at a high rate, or with unceasing changes of the settings | [order_table_deltas_stall_node](bugs/order_table_deltas_stall_node.md), [repeated_settings_stall_commit](bugs/repeated_settings_stall_commit.md) |

The remaining cases of orders and sparse sensors belong to the known issues on those topics,
whose tests show only some of them.

## They break none

| Reason | Examples |
|---|---|
| A fault costs only time, or an explicit error | A relieved node slows a catch-up (`starved_node_is_not_relieved`). `plant apply` needs a node with a link to the coordinator (`cut_between_router_and_primary`). A read-only disk counts as absent (`full_disk_blocks_cold_start`). |
| The outcome of a request without a response is unknown | `unfenced_requests`, `timed_out_declaration_is_chosen`, `command_failures`, `paused_request_advances_new_hold` |
| It is beyond the fault model | A clone with its memory (`replaced_voter_splits_cluster`); a third wrong clock (`corrected_clock_jump_commits_future`) |
| The input has its documented meaning | A lone `quality=64`, a counter's jump below the limit, a gate that stays released until its next reading, a compressed body without `Twinwarp-Source`, a Python thread that pauses and then writes old readings |
