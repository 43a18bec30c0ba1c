# Many new HTTPS connections kept a node from finishing any handshake

- **Found by:** an independent model-run test.
- **How it showed:** After a restart under 1,500 senders with a timeout of 750 ms, a node answered no new connection until the run ended.
  3,500 clients without a token took a node to 1.7 to 2.6 GiB, with a budget of 512 MiB.
- **Cause:** All steps of all handshakes were in one FIFO queue. Once a pass through it exceeded the clients' timeout, the node did key exchanges
  only for clients that had left. A step also owned the TLS buffers of a connection that was closed already, so no limit bounded the queue.
- **Fix:** An accepted socket waits in a `HandshakeQueue` without TLS state, and leaves it when its client closes. The newest begins first, and only when no handshake
  that has begun can advance. Beyond 2,048 waiting sockets the oldest is closed, and `accept` slows to 1,000 a second.
- **Test:** `HandshakeQueueTest`. In one run of each case, the restarted node served its 20% of the flushes again, and 3,500 clients took 30 MiB.
  Of their attempts 39% got an answer, against 1% before; the others exceeded the handshakes' third of one core.
- **Cost:** A socket whose handshake has not begun no longer counts toward the 2,048 connections, so a node may have 2,048 more descriptors.
- **Rejected:** A limit on the handshakes in progress, which clients that stop in the middle would exhaust.
