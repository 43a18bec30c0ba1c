# Transport between nodes

## Problem

The protocol needs ordered messages, and must learn when some may have been lost,
because GVT counts messages in flight. A commit round is about eight small
messages in sequence, while the same pair of nodes may be copying history or
exchanging what-if events by the megabyte. A node has one core and up to 1,000
peers.

## Decisions

The alternatives in this table were rejected by reasoning and not built.

| Decision | Alternative | Why |
|---|---|---|
| Length-prefixed frames on Asio, on the protocol thread | gRPC | Its threads would compete for the one core, and it reconnects silently, which hides a gap. |
| One connection for each peer and lane (live, bulk, scenario) | One connection with priorities | Bytes in the kernel's send buffer cannot be overtaken. At the 44 MB/s measured between test machines, 4 MB there delay a round by 90 ms. |
| No retransmission: a failure is reported, and the epoch ends | Sequence numbers and replay | Recovery has to exist anyway. Replay needs a buffer for every peer. |
| Connect on demand | A full mesh | A node talks to few peers; a mesh of 1,000 would be 3,000 sockets on each. |

## One connection for both directions

The first version had one connection for each direction, which needs no tie-break
when both ends connect at once. That was the wrong saving. On 80 one-core machines a
packet cost about 100 µs of CPU, and half of all packets were bare TCP
acknowledgements: a reply on another connection cannot carry one.

16 local nodes with TLS, 6,000 readings/s for 8 s, counted by `ss -ti`:

| | Sockets | Packets | Bare acknowledgements |
|---|---|---|---|
| A connection for each direction | 656 | 191,314 | 49% |
| A shared connection | 336 | 96,775 | 14% |

A false link failure ends an epoch, so a simultaneous connect must not cause one:

- Messages wait until the peer has welcomed the connection. The losing connection
  has carried none and is dropped silently. This costs one round trip for each
  connect.
- If both ends have sent a hello, that of the lower index wins.
- The loser's hello may still arrive after the winner is open, where it would look
  like a reconnect. So each hello has a sequence number, and the welcome says which
  numbers are obsolete.
- A close is a reset, which discards what the kernel has not sent. Nothing old
  arrives after a failure was reported.

The first version also closed a connection after a minute of silence, with a
confirmation so that this was no failure. For two directions that needs a three-way
exchange, and each reopening costs a TLS handshake. Idle connections now stay open.

`TCP_USER_TIMEOUT` is 5 s. Without it, TCP's exponential backoff keeps a link silent
long after a partition has healed.

## Cost

CPU time of sender and receiver together, both on one thread, over loopback on a
shared AMD EPYC machine, before the changes to the handshake. The ranges cover three runs.

| | Plain | TLS |
|---|---|---|
| 200-byte message | 7.8-9.4 µs | 10.5-10.6 µs |
| 10 kB message | 8.2-8.7 µs | 15.7-18.6 µs |
| 1 MB message | 180-216 µs | 1,140-1,340 µs |
| New connection | 0.10-0.14 ms | 5.3-5.9 ms |

A message costs its system calls, not its bytes, so the frames that one pass of the
event loop produces for a peer leave in one write. The cost of a connection is the
subject of [transport-security.md](transport-security.md).

## What is left of a packet's cost

Every hop is on the commit path, so we profiled the coordinator of 80 one-core machines, with
a wave every 10 to 20 ms. Its protocol thread took 19-22% of the core. The machines' network
tunnel and their supervisor process took 27-43%. Within our process (`perf`, 3 s):

| Kernel | of which `epoll_wait`, `sendto`, `recvfrom` | Our code | OpenSSL | Allocator | libc, with all copies | Protobuf |
|---|---|---|---|---|---|---|
| 47% | 11%, 8%, 1% | 24% | 12% | 5% | 4% | 4% |

- **Built: write at once.** A frame's write was posted, to merge frames that the messenger had merged already. It so
  waited behind the task slice and other handlers. In alternating slots of one run ([method](commit-read.md)) the
  lag fell from 185 to 181 ms at p50, and from 224 to 212 ms at p90.
- **Wrong guess: the second `recvfrom`.** Asio follows each read by one that fails with `EAGAIN`. Both together are 1%,
  so driving OpenSSL and epoll ourselves was not built. Nor was removing the copies.

Halving everything in the table would free a tenth of the core. Sending fewer packets gains more; see
[commit-read.md](commit-read.md).

## A node that moves

A replacement machine may have another address than the other nodes' configuration
files. The first version learned addresses from hellos, and from an epoch's members
only for indexes that the file did not list. That passed on six nodes, where every
pair connects. On 14 nodes, a peer that had to connect first used the old address,
and the moved node was evicted again in every epoch that it joined. Now each epoch
teaches the addresses of its participants, and the newest is tried first.
