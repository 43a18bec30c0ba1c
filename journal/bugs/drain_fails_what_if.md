# A drain that was undone failed an accepted what-if

- **Found by** an independent model-run test of 365c5dee. A what-if that needed the memory of all six nodes failed as `too_large` at a drain, which was undone 3 s later. 436a7b59 waited and finished.
- **Cause.** The test for [an outgrown request](outgrown_request_blocks_queue.md) took a drain for a lasting removal.
- **Fix.** It counts all members except the tiebreaker.
- **Cost.** A removal cannot be told from maintenance, so a request that needs a removed node waits until it is cancelled, as in 436a7b59. It keeps no nodes from other requests.
- **Test.** `AllNodesMemoryTest.RequestWaitsForADrainedNode`.
