# TLS and credentials

## Problem

A node on a plant network accepts readings and can be told to drain. Plant IT must
be able to secure it without running a certificate authority, and a cluster of
1,000 one-core nodes must not pay much for it.

## Decisions

- **One command creates a private authority, node certificates and tokens.** A node
  that listens beyond loopback refuses to start without them. There is no option to
  turn that off, because a default that can be left insecure will be.
- **Peers are checked against the authority, not against a host name.** Nodes trust
  each other in any case, and a node that moves announces its new address itself.
- **Clients use tokens, not certificates.** Telegraf, Prometheus and browsers all
  send a header easily. A token is 256 random bits, so plain SHA-256 is enough to
  store it; a password hash would cost milliseconds on each request.
- **Certificates are valid from one year ago.** Wrong clocks are in the fault model.

## The handshake is the cost

Encryption adds 2 µs to a small message ([transport.md](transport.md)), but a new
connection took 5 ms of CPU for both ends. When a large cluster starts, a control
node gets a connection from every node and opens one to each.

| Variant | ms for both ends, three runs |
|---|---|
| As first written | 5.3, 5.5, 5.9 |
| The authority's certificate is not sent (`SSL_MODE_NO_AUTO_CHAIN`) | 4.5, 5.7, 5.8 |
| That, and AES-128 instead of AES-256 | 4.8, 5.0, 5.5 |
| That, and Ed25519 certificates | 4.6, 4.7, 4.8 |
| X25519 key exchange, authority's certificate sent | 2.1, 2.8, 3.3 |
| X25519 key exchange, authority's certificate not sent | 1.6, 1.6, 1.9 |

The first guess was certificate parsing, which is known to be slow in OpenSSL 3.0.
It is real but second: the first three changes were within the noise. A profile
then showed 45% of all time in `EC_POINT_mul` with generic big-number arithmetic,
which P-256 and X25519 do not use. The test machine's `openssl.cnf` lists P-384
first.

The last row is the product's. At first the group was left to the system's
configuration. It is fixed between nodes now, because the cost binds at 1,000 nodes
and both ends are ours. The HTTPS server still follows the system.

## Handshakes froze the event loop

A 200-node cluster with TLS evicted healthy nodes while it started; without TLS it
did not. A whole-plant query opens a connection to every node, and Asio runs handlers
in order, so a heartbeat waited behind all pending handshakes.

One node opened 999 connections while it exchanged pings on another; three runs each:

| | Longest ping | Median ping | All connected after |
|---|---|---|---|
| As first written | 2,509-3,356 ms | 5.3-8.7 ms | 6.2-8.1 s |
| One handshake step for each pass of the event loop | 118-135 ms | 1.5-1.7 ms | 7.3-8.1 s |
| That, X25519 and shared connections | 137-161 ms | 0.4 ms | 1.1-1.2 s |

`PacedExecutor` does the pacing. A limit on concurrent handshakes was the
alternative, but paused peers would hold its slots. A handshake thread would have
shared sockets between threads.

One 3 s timeout had covered TCP, TLS and the hello, so a backlog of handshakes could
expire as a whole and start again. TCP now has 2 s, and the rest 15 s.
