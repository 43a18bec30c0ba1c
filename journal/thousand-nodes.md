# The coordinator's work at 1,000 nodes

**Problem.** The large plant had [failed on 495 machines](scale.md#500-again), and the [model of the voters](voter-load.md) had one source for each node.
The aim is 1,000 one-core nodes, 5,000 LPs and 2,000 holding sources. Which costs grow with those, and how far are they from their limits?

## Method

`GATEWAY_COUNT=2000 twinwarp_voter_load 1000 5000 SLOWDOWN steady kill restart stall status release` runs the real protocol in virtual time. A voter's packet costs 200 µs, a handshake 3 ms, and its code
SLOWDOWN times the measured CPU time. A sampling profiler recorded only the coordinator's handlers. The other nodes are infinitely fast, unless `MEMBER_CODE_SLOWDOWN` is set.

**Each figure is one run,** on a host with a load average of 50 to 100. The 1,000 nodes share one cache, so the code runs cold. The model has no plant, HTTP, disks or what-ifs.

## Limits

| Work of the coordinator | Least possible | Before, slowdown 1 |
|---|---|---|
| Steady: 20,000 watermarks, 20,000 reports of sources and 10,000 of nodes each second | At about 1 µs for each, 5% of a core, and 14% for 700 packets | 25%, and 16% for packets and bytes |
| An epoch after one failure | 5 ms to visit 5,000 LPs a few times, and about 100 packets | A task of 57 ms, and 4,000 packets of revocations, or 0.8 s |
| 1,000 closes | Two waves and one write, so about 0.3 s more lag | 3.5 s more |
| A status request | 1 ms for 2,000 sources | 8 ms |

## Changes

| Change | Slowdown | Measure | Without | With |
|---|---|---|---|---|
| A batch of updates has columns and one buffer. Relays and the root's second copy parse nothing, and the root reuses one message. Allocation and release had been 41% of its code. | 1 | Steady: code, ms/s | 249 | 149, 156 |
| Holders have a hash index, a ring buffer of recent watermarks, and keep their node in the order of limits. | 1 | The same | 149, 156 | 127, 138 |
| No grants above 400 members. The same run has the next row. | 1 | Kill; restart: highest lag, ms | 493; 705 | 457; 449 |
| | | Their revocations | 1,477; 2,368 | 0; 0 |
| Voters store the register's state without parsing it. | | Not isolated | | |
| The proposer serializes a configuration once. | | Registration of 2,000 sources: share of the configuration in tasks over 4 ms | 63% | Not measured again |
| The balancing of replicas skips a group when no zone has a node with fewer. The result is the same. | | Kill: `place_lps`, ms | 45 | 12 |
| The handover moves the two configurations, and `find_member` tries the index first. | | Kill: their share of the profile, ms | 8 | Under 2.5 |
| Above 128 members, a close goes up a tree, and each relay sends the requests of one tick together. | 2 | 1,000 closes: the coordinator's packets; highest lag, ms | 5,957; 1,938 | 1,428; 706 |
| A status reply omits a configuration that the caller has. | | Ten requests: the coordinator's code, ms | 80 | 43 |

The first runs of the closes, with 3.8 s, also had a model of the tokens' renewal that predated [its path through the trees](voter-load.md).

Two changes follow from the code, and the model cannot show them. An unhealthy status [probed all nodes](bugs/status_probes_all_nodes.md).
And each node built `GET /v1/routing` as a tree of 14,000 JSON values in each epoch, on the protocol thread; it now writes the text directly.

With two zones left, the search for a fifth member of each log visited all nodes, for 48 ms in the two epochs of a cut. It now stops at four.

The run on 160 machines showed a cost that this model had too, but on nodes whose cores it did not count: [scattered logs](bugs/scattered_logs.md).

## Grants

A commit by grants needs every primary. A primary that exceeds its share of the 400 revocations a second suspends its grants, and at 1,000 nodes two revocations within 2 s do that.
Each epoch ended the suspensions, so each caused about 2,000 calls straight to the coordinator.

| Nodes, with two sources each | Steady lag with grants, ms | Without |
|---|---|---|
| 250 | 186 to 202 | 229 to 247 |
| 500 | 300; 225 in the second after an epoch | 298 to 308 |
| 1,000 | 322 to 338 | 338 to 365 |

The first guess was a limit of 200 members, which would have cost 43 ms at 250. The limit is now where a primary's share falls below one revocation a second.
One flush in 13 of the model's gateways has a late reading. Without late readings and events between nodes, grants would also work in larger clusters.

## Result

| Highest lag, ms | Steady | A primary killed | 1,000 closes | The coordinator paused |
|---|---|---|---|---|
| Before, slowdown 1 | 338 | 878 | 3,804 | |
| Afterwards, slowdown 2 | 338 | 535 | 706 | |
| Afterwards, slowdown 1 and a finite core on all nodes | | 480 | | 2,065 |

Before, with slowdown 2, the registration of the sources alone raised the lag to over 2.3 s. In the last run the busiest relay used 51% of its core, nearly all for packets, and the median node 10%.
A pause costs the silence timeout, which is 1.5 s at this size: a paused primary gave 2,316 ms before these changes, which do not affect that timeout.

## What remains

- The task that starts a recovery still takes about 30 ms, and the activation 18 ms. No function has over a third: they copy, compare and serialize configurations of 5,000 messages.
- Each node parses both configurations, about 5 ms, before it forwards them to the next of three levels.
- The cut of the coordinator's zone takes two epochs, one after each timeout, of 1.5 and 3 s. With slowdown 2 the lag reached 4.6 s, and reports of failures filled the successor's core for about 2 s.
- **Gateways that do not wait for their responses can keep the coordinator saturated.** The model's gateways send a request and a copy every 100 ms in any case. After that cut, the lag stayed at 3 to 6 s for the 17 s that were run.
  The likely cause: once waves are over 610 ms apart, each request with a watermark asks the coordinator for its hold, which delays the next wave. With gateways changed to wait up to 500 ms for a response, the lag was back at 0.3 s within a second of the eviction.
  That run also had fewer copies of those requests, whose own gain was not measured. These runs included changes of failure detection and of a zone's return that were still in progress.
- The scheduler of what-ifs is not in the model. It copies a table of all nodes for each waiting scenario at each dispatch.
- Each write of the register's state sends the whole placement, about 250 kB, to each voter.
