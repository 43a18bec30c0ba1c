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

The authority's certificate is no longer sent. The group is not fixed in the code:
that would override a site's cryptographic policy, and OpenSSL's own default is
X25519 already. Instead the timeouts allow for the slow case. One 3 s timeout had
covered TCP, TLS and the hello, and 1,000 simultaneous handshakes at 2.5 ms for each
end could all have expired and started again. TCP now has 2 s, and the rest 15 s.
