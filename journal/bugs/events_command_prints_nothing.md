# `twinwarp events --follow` printed nothing

- **Found by** two independent model-run tests.
- **Symptom.** On a healthy cluster the command printed 0 of 237 events. It timed out every 5 s, and began again at the commit point.
- **Cause.** Beast's eager parser reads on after a whole chunk, so `async_read_some` returned only if a read ended inside a chunk. Both tests of
  the command had a backlog, whose large chunks do that.
- **Fix.** `AsyncHttpClient` does not parse eagerly for a streamed body.
- **Tests.** `ClientReceivesAChunkBeforeTheNextOneExists` in `src/http/http_server_test.cc`; `test_command_follows_a_quiet_plant` in `tests/end_to_end/api/test_events.py`.
- **Cost.** None measured.
