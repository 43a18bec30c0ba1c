# Behind a proxy, a truncated export passed as complete

- **Found by** an independent model-run test.
- **Symptom.** Behind nginx 1.22 with its defaults, an export whose node stopped gave 2,048 to 20,000 of 300,000 readings, and no error. A follower got nothing for 24 s at a time.
- **Cause.** That nginx uses HTTP/1.0 upstream, where the end of the connection ends the body. It also buffers such a body.
- **Fix.** The shipped clients ask for an end marker in `Accept`, and require it if `Content-Type` confirms it. For other clients, a socket with
  such a body has a linger time of 0 until the body is complete, so even a killed node resets it, and nginx omits the final chunk.
  Streamed responses have `X-Accel-Buffering: no`.
- **Rejected.** Refusing exports over HTTP/1.0, or a marker for every client: both break working programs. A query parameter, which earlier nodes refuse.
- **Tests.** `tests/end_to_end/api/test_reverse_proxy.py`, with nginx; `src/http/http_server_test.cc`; `test_export_requires_its_end_marker`.
- **Cost.** nginx no longer spools an export for a slow client, so the node's limit of 30 s without a read applies there too.
