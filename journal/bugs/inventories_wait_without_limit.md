# Concurrent inventories waited without a limit

- **Found by** a run of [many small inventories](small_inventories_stall_commit.md) with ten times the clients, on a loaded host.
- **How it showed.** Of 80 clients with a token for one area, 71 got no response within 20 s.
- **Cause.** Each request queries the whole plant for its checks, before `CensusLimit` can refuse it. Nothing bounded the requests that waited for those queries.
- **Fix.** A node has at most 16 inventories in progress, and refuses further ones at once. In the same case every request then got a response, and the lag stayed at 1.0 s.
- **Test.** `test_inventories_beyond_those_in_progress_are_refused`.
- **Cost.** A client that sends over 16 at once to one node must repeat some.
