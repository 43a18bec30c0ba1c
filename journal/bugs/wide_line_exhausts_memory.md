# One line of line protocol took gigabytes

**Found by.** The model-run stress test, with 32 tags and 260,000 fields in 1.1 kB of gzip.

**Cause.** The decoder kept about 35 copies of the series key for each field, and checked the limit of readings after the line.

**Fix.** It keeps the names of 256 fields and builds the others again, checks the limit after each field, and truncates
messages after 10,000 refusals. The script's node peaks at 64 MiB.

**Test.** `test_line_with_many_fields_takes_bounded_memory`.

**Cost.** The names of fields beyond 256 are built twice; not measured.
