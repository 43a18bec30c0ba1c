# A flood of bad ingest bodies took hundreds of MiB

**Found by.** An earlier model-run stress test. Repeated with 24 clients and seven kinds of bad body of up to 16 MiB, on one idle node.

**Cause.** A malformed number made a second parser build a tree of the whole body. Two parsers each allocated 14 times
their body. Refusals and responses ignored how much of the budget was free.

**Fix.** The second parser reads only small bodies. Bodies above 4 MiB are parsed one at a time. A large request is
admitted beside another only if the budget has room.

**Test.** `test_large_bodies_with_a_malformed_number_take_bounded_memory`.

**Cost.** Large bodies are parsed by one thread; not measured.

**Second fix** (`bad_ingest_flood_exceeds_memory`). Three kinds of body still took 340 to 390 MiB. A body above 256 KiB is now
parsed in slices of 128 KiB. Each quota for bodies is at most a third of the budget, and the messages for one request's invalid
entries at most a sixteenth. With 64 MiB the script grows by 49 MiB. `test_flood_of_invalid_bodies_stays_within_the_budget`, with
128 MiB, grows by 85 MiB instead of 293. `ReadingsParserTest.ParsesALargeBodyLikeASmallOne` compares both paths. The cost is
one more pass over a large body; not measured.

**Remaining.** Parsing is not in the memory account. Floods of line protocol were not measured again.
