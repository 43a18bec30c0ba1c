# A data race in the queues of what-if threads

- **Found by** CI, once: under ThreadSanitizer, a node of `test_deployment.py` exited with 66 after SIGTERM. The test did not print the report.
- **Reproduction.** Forty runs of that test passed. A loop that only stops and restarts five nodes, on three cores, gave the report below once in eight runs of 150 s.
- **Cause.** `boost::lockfree::queue` recycles a node with a plain write while another consumer still reads it, and relies on a tag to discard
  the value. That is a data race in C++, although no wrong result is known. The destructor of `ThreadExecutor` wakes all threads at once, so shutdown met it first.
- **Fix.** Two `spsc_queue`s. The what-if threads share their end under a mutex that the protocol thread never takes. Tasks beyond the capacity wait on the protocol thread.
  The deployment tests now raise any sanitizer report in a node's log.
- **Test.** `ThreadExecutorTest.ConcurrentThreadsRunEachTaskOnce` failed in five of five runs under ThreadSanitizer, and passes in five of five.
- **Cost.** Two lock operations for each task; not measured.
- **Wrong guess.** The detached threads of name lookups, because the failing test is the one that blocks them.
