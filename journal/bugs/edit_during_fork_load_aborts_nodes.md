# An edit aborted the nodes that were loading a what-if

- **Found by** an independent model-run test of the scheduler.
- **Symptom.** Up to three of five nodes aborted at once with `start.objects.size() == objects_.size()`, without any fault.
- **Cause.** A fork is loaded in pages of about 2,000 objects. Each page computed its LPs from the newest plant, so after an edit the later pages overlapped the earlier ones.
- **Fix.** A load fixes its page size at the start. The request and the cache key name the LPs.
- **Test.** `ForkCacheTest.AnEditThatChangesThePageSizeLeavesEachLpInTheForkOnce`. With real processes, 16 edits beside 937 what-ifs aborted no node.
- **Cost.** None.
