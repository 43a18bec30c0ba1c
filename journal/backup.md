# Backup and restore

## Problem

Three copies survive the loss of two machines, but not the loss of the site or an
operator's mistake. A backup must be taken under load, and a cluster restored from
it must give the same answer for every time that the backup covers.

## A copy of every disk is wrong

The first idea was a RocksDB checkpoint on each node, with a cold start as the
restore. It needs almost no code. It was rejected on paper, because the copies are
made at different moments:

- If a control node is copied after an LP's replicas, the register has a commit
  point that the LP's log does not reach. Recovery stops, as it should.
- If it is copied before them, a replica may have sealed a segment that ends after
  the register's commit point. Recovery then cannot return to that commit point.

To the protocol these are old disks, and it tolerates two. A consistent set needs a
pause of sealing and epochs on all nodes at once, which is a new distributed step
with its own failures. It would also store three copies and restore only to the same
nodes.

## Committed history is already a consistent cut

Everything at or before one committed T is immutable, so it can be read at leisure,
from any replica, during failovers. The backup is a client: it picks T and fetches
each LP's segments through T with an ordinary history query. It needs no change in
the protocol. It stores one copy, is incremental, and can be restored to any earlier
time and onto any number of nodes.

The price is that a node decodes and encodes each segment again on its protocol
thread. The backup therefore uses four connections only.

## The restore is a cold start

`twinwarp restore` runs offline on each node and writes the disk that a power cut in
epoch 1 would have left: the genesis, the register with T, the sealed segments and
one log record with each LP's newest segment. Recovery does not know about backups.

An upload to running nodes would spare operators the shared directory. It was not
built, because it adds a state between "empty" and "member" to every node. Offline,
the database is built under another name and renamed.

The restored cluster's history after T differs from the original's, so it gets a new
cluster id, and an old node that comes back is refused. The nodes compute that id
without talking to each other, as a hash of the old genesis, T, the settings, the
node count and a label. Nodes that were restored with different options by mistake
then do not form a cluster.

## Packs

A week of the car plant had 20,191 files for 44 MB, and the backup spent its time on their syncs.

| Option | Result |
|---|---|
| One file for 128 indexes, always | Up to 220 MB for 64 LPs of the reference plant, which each run would write again |
| Omit files whose entries are all empty | A lost file could no longer be noticed without reading its predecessors. |
| Pack only complete ranges | No file is written again, but the newest range has up to 128 files, and the week over 200. |
| A pack while the range is small, and single files from then on | Built: 164 files |

Single files take precedence, because a copy of the directory that deletes nothing keeps a pack that has been split. A lost pack can come back with only the new history of
the next run, and then exists, so that run also reads the pack in which it began. The steps between two manifests grow by a factor of four, up to 5,120 segments.
With packs alone the week took 4.7 s at a load average of 80, and with those steps 1.4 to 2.0 s at 115.

## A trap

The newest files of a backup are replaced as their segments grow. A copy of the
directory could pair a new manifest with an old file, whose checksum is valid. The
restore would take a truncated segment for a sealed one and serve wrong answers. So
each entry records the time through which it is complete, and the restore checks it.
