# A what-if with a very large batching buffer did not finish

- **Found by** an independent model-run test. With `batch_size` and a capacity of 1,000,000, one hour was at progress 0 after 75 s.
- **Cause.** Each arrival searched the whole buffer for the batch's color, although no part could leave.
- **Fix.** The search is skipped while no output has a credit or needs a request. Results are unchanged, and the case takes 2 s.
- **Remains.** A tracked buffer, one with percentage routing and one with an output that it has not asked yet still search at each event.
- **Test.** `test_what_if_with_a_large_batching_buffer_finishes`. It bounds the node's CPU time by that of the same what-if without batches.
