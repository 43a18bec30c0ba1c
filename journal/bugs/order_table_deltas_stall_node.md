# The deltas of an order table stalled a node

- **Found by** the model-run tests of the plant model. With 10,000 orders at 1,000 bodies a second on one node, `POST /v1/orders` got 503 "was suspended".
- **Cause.** Each started order overwrites scattered entries of the `OrderTable`. The delta encoder took them for a shift and searched 128 KiB for it, several times
  for each state. `memmem` had 49% of the CPU, and the event loop's long iterations counted as a suspension.
- **Fix.** The encoder does not search while a block within the next 1,280 bytes is equal at the current offset. The format is the same.
- **Measured.** In three alternating runs of 16 s, 15, 5 and 0 of 32 requests got 503 before, and none of 45 after. The slowest took 0.68 to 0.86 s before, and 0.17 s after.
- **Test.** `ChangeCodecTest.OverwritesInASparseTableAreNotTakenForAShift`, which detects the searches by the size that their false matches add.
- **Cost.** A shifted range of up to 1 KiB may be stored as literal bytes; not measured.
- **Left.** Each change still copies and compares the source's whole state, so a larger plan or a higher rate may stall a node too.
