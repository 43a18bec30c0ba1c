# large-segment-never-repaired

- **Found by** the model-run test of storage.
- **Showed** as a segment of 74 MiB that stayed at two copies with a budget of 64 MiB, while links were reset 400 times.
- **Cause:** a segment was one message, which exceeded the limit of the send queues.
- **Fix:** a segment above the size of a reply travels in pages, each with its own timeout. One checksum covers them all. Both nodes still hold
  the encoded segment whole while it is copied.
- **Test:** `CopyReleaseTest.ALargeSegmentIsCopiedInPages`.
- **Cost:** new fields in `SegmentRequest` and `SegmentReply`, and a round trip for each page of up to 512 KiB; not measured.
