# A flood of bad ingest bodies took hundreds of MiB

**Found by.** An earlier model-run stress test. Repeated with 24 clients and seven kinds of bad body of up to 16 MiB, on one idle node.

**Cause.** A malformed number made a second parser build a tree of the whole body. Two parsers each allocated 14 times
their body. Refusals and responses ignored how much of the budget was free.

**Fix.** The second parser reads only small bodies. Bodies above 4 MiB are parsed one at a time. A large request is
admitted beside another only if the budget has room.

**Test.** `test_large_bodies_with_a_malformed_number_take_bounded_memory`.

**Cost.** Large bodies are parsed by one thread; not measured.

**Remaining.** The two worst peaks fell from 582 to 335 MiB and from 529 to 420 MiB, but three kinds stay at 340 to
390 MiB (one run each). Parsing is not in the memory account, so with large tails a flood can still exceed the budget.
