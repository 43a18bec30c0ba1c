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
| One connection for each direction | Shared connections | No tie-break when both ends connect at once. A one-way partition breaks a TCP connection in both directions either way. |
| No retransmission: a failure is reported, and the epoch ends | Sequence numbers and replay | Recovery has to exist anyway. Replay needs a buffer for every peer. |
| Connect on demand, close after a minute of silence | A full mesh | A node talks to few peers; a mesh of 1,000 would be 6,000 sockets on each. |

Three details keep "in order, at most once" true across reconnections:

- Each hello has a sequence number, and the receiver closes the older connection of
  a lane. Otherwise a paused receiver could read the new connection before the old.
- A close is a reset, which discards what the kernel has not sent.
- An idle connection is closed only after the receiver has confirmed it, and its
  successor waits for that. So an idle close is not a link failure.

`TCP_USER_TIMEOUT` is 5 s. Without it, TCP's exponential backoff keeps a link silent
long after a partition has healed.

## Cost

CPU time of sender and receiver together, both on one thread, over loopback on a
shared AMD EPYC machine. The ranges cover three runs.

| | Plain | TLS |
|---|---|---|
| 200-byte message | 7.8-9.4 µs | 10.5-10.6 µs |
| 10 kB message | 8.2-8.7 µs | 15.7-18.6 µs |
| 1 MB message | 180-216 µs | 1,140-1,340 µs |
| New connection | 0.10-0.14 ms | 5.3-5.9 ms |

A message costs its system calls, not its bytes, so the frames that one pass of the
event loop produces for a peer leave in one write. The cost of a connection is the
subject of [transport-security.md](transport-security.md).
