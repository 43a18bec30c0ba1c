# `verify` fails at its first 503

- **Found by** an independent model-run test of the large plant, from the code. The first `verify` on 950 machines had failed in that way.
- **How it showed.** `verify --from` sends 79 requests for the large plant's snapshot. One recovery, or a node's backlog of queries, ended the whole replay.
- **Cause.** No request of `connectors/replay.cc` was repeated.
- **Fix.** A request that gets 503 is repeated for up to 20 s. So is an export of readings, unless a part of it has been replayed.
- **Test.** `test_verify_repeats_each_request_after_a_503`.
- **Cost.** A lasting 503, as for history without a reachable copy, is reported 20 s later.
