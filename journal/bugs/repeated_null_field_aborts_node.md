# A repeated null field in a plant file aborted the node

**Found by.** The model-run test of plant edits, with a second `"calendars": null`.

**Cause.** Validation reads the first value of a field that is not null. The comparison used another parser, which keeps
the last, and threw on a background thread. Pinning a file at the creation of a cluster had the same mistake.

**Fix.** `parse_json_tree` builds the tree from validation's parser, by the same rule. An exception in the comparison is
now an error of its request, and so is one on any API worker thread.

**Test.** `test_repeated_null_field_counts_as_absent` and `WorkerPoolTest.AnExceptionFailsOnlyItsRequest`.

**Cost.** Pinning holds a second parsed form of the file; not measured.

**Rejected.** Refusing repeated fields: a stored plant may have one.

**Elsewhere.** About 55,000 requests to one node, with boundary values in query parameters and in the fields of readings,
changes, what-ifs, settings and plant files, caused no abort and no 5xx.
