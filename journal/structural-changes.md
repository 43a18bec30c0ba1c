# Editing the plant of a running twin

## Problem

Plants are rebuilt while the twin runs, and no earlier answer may change. Our first design had 16 spare
objects and four sensor slots for each object, described by readings. It needed no protocol change, but
allowed no chosen name, no new branch and no calendar. It is deleted; `model/version2/spares.h` keeps the clusters
that used it running. The [version switch](version-switch.md) then made a new definition affordable.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Identity | Indexes and LPs never change. A removed entry leaves a tombstone, which keeps its totals. Routing, deduplication, segments, repair and backup so need only the newest revision. | Renumbering: LPs would exchange objects, and every stored reading would need its revision. |
| The instant | After every admitted reading, and 0.5 s ahead | The commit point: acknowledged readings of removed sensors would lie after it. Now plus `max_ahead`: a minute of waiting for each edit. |
| Readings while it is chosen | Only those beyond the planned instant are retried | Deferring readings until the switch commits: a holding source waits for its answer, and the switch for the source. |
| The barrier | Four rounds within the epoch, then one recovery | An epoch change for the barrier too: two stalls. |
| Distribution | A zstd delta on every disk, and its hash in the register | The delta in the register, which each election reads and rewrites. |
| Old revisions | Loaded on demand, off the protocol thread, and freed after 5 minutes | Keeping all: each costs as much memory as the plant. |
| Migration | Both ends of a link derive its credits from their own state and the two definitions. Effects on other objects wait for an event 1 ns after the switch. | An event for every object: unaffected objects would change their bytes and event counts. |

A what-if carries the same delta in its request, and each worker migrates its part of the fork. It uses no
shared baseline, whose tiles describe the other plant.

## Findings

- A property test migrates random plants between random edits, and compares both ends of every link and the part
  balance. It found a surplus of parts after a change of type that also ended a live change of the capacity.
- We expected to need the revision in each stored reading. One number in each batch suffices: the primary
  refuses a batch whose revision ends before one of its readings.

## Where an edit's time goes

One buffer was added to the reference plant on five local nodes, each with all 400 tails. The figures are CPU time from single profiles on a busy server.

| Step | Before, ms | After, ms | Change |
|---|---|---|---|
| Comparing the files and loading the revision, on the node with the request; six edits each on 24 nodes | 1,767 to 2,013 | 1,471 to 1,839 | The first parse omits the analysis of the flow, and the previous revision is decompressed once |
| Of that, loading the revision, as on every node | About 600 | The same | |
| The lead of the switch, as elapsed time | 500 | The same | |
| `twinwarp feed` loads the revision, while its gateways hold the commit point; as elapsed time | 700 to 1,100 | About 500 | It loads in the background, but still migrates its own plant at the switch |
| Sealing and migrating each tail | 525 | 375 | A checkpoint is compressed once, for the log and for its segment, and quickly at a switch |

Witnesses now seal after the replicas, which form a quorum without them.

No gain in elapsed time is shown. At load averages of about 130, with the data on tmpfs and a feed that ignores edits, the stall was as follows.
On 24 nodes and the shared disk it reached 6.9 s, against 3.3 s before, so a slow disk matters there.

| Nodes | Edits | Stall before, s | After, s |
|---|---|---|---|
| 5 | 6 | 0.57 to 2.08 | 0.66 to 1.77 |
| 24 | 3 | 0.70 to 0.98 | 0.87 to 1.24 |

On five nodes, the syncs of 400 segment files did not dominate: the recovery took as long on tmpfs.

### On an idle machine

A timeline showed three serial waits that the CPU profile had hidden.

| Finding | Change | Own gain |
|---|---|---|
| The node with the request parsed the revision, and then all nodes did, that one again. | It announces the delta, and validates the model that it loads with the others. | One parse of 0.5 to 0.8 s. Median time to the commit: 4.1 to 2.9 s on five nodes, and 3.8 to 3.3 s on 24. |
| The feed blocked at the switch before it had sent the watermarks up to it, so its loading preceded the recovery, by 0.6 s on a busy server. | It runs ahead to the switch, migrates on a thread, and polls every 50 ms. | Measured with the first. Median highest lag: 1,103 to 908 ms on five nodes; none on 24. |
| The start record waits for each LP's segment file, and the files were synced one after another. | Up to 16 concurrent syncs | 83 files on a busy disk: 167 to 265 ms, against 14 to 65. Median recovery on 24 nodes: 511 to 420 ms; none on five. |

Each figure is one run of five edits of `bench/node_changes.py edit`, and the nodes share one disk with other clusters. Other changes lie between the runs of the last row. A further run of the first two changes on five nodes had 3.7 s and 1,318 ms.
The stall remains the recovery, in which every LP seals its segment. Of its CPU time, 57% is the sealing, 20% the migration and 23% the new checkpoint.
A node among 24 has a fifth of those tails and recovers no faster, so we suspect the shared disk there.

| Not done | Why |
|---|---|
| A lead of 250 ms | Built and reverted: connectors rely on 400 ms to learn a new sensor before its first reading |
| Migrating only the LPs that an edit affects | It saves a fifth of the stall, since every LP must still end its segment at the switch |
| Parsing only the changed entries | The analysis of the flow is half of a parse, and has no incremental form. It waits for memory, and has no single hot spot. |
| Writing the sealed segment into the log, so that the start record waits for no file | It changes the replay of the log and the backup from disks. It would be the next step for the stall. |

## Limits

The number of LPs is fixed, so a plant that grows severalfold needs a new cluster for more parallelism. Tombstones
and deltas outlive the retention period. Loading revision N decompresses N deltas.
