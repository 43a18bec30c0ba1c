# Bounding the memory of the HTTP API

## Problem

The API shares a process, and a 512 MiB budget, with the commit protocol. The first
version limited only the size of request bodies. Reading it against the large plant
and against bad input showed five ways in which a small request becomes a large
allocation. They were found by arithmetic, before a cluster ran.

| Request | Expansion | Change |
|---|---|---|
| `/v1/sensors`, `/v1/layout`, `/v1/plant` on the large plant | One string of 101, 73 or 251 MB for each caller | Streamed in 256 KiB chunks; the plant file is decompressed as it is sent |
| 200,000 readings `0,0,0,...` | 400 KB become about 15 MB of refusals, and 120 such bodies fit the body limit | A quota of 400,000 readings in progress, held until the response exists |
| Clients that do not read their responses | Up to 2,048 responses of any size | A quota of 64 MiB |
| 16 MiB of `[[[...]]]` with few commas | The guard counted only commas; the document grows with each bracket | Count `[` and `{` too |
| Concurrent whole-plant queries | Up to 16 bytes for each object, each | A quota of 8 million objects |

One class, `Quota`, serves all of them. It refuses with 503 at once. A queue was the
alternative, but a queued request could outlast the 3 s within which every request
is decided, and clients already retry 503. A request above a quota is admitted if
it is alone, so that none is refused forever.

## Measurements

One node with the weld line, 30 MiB when idle; peak resident memory after each flood
in turn, on a busy server.

| Variant | 100 × 200,000 zeros | Then 24 × 16 MiB of unknown sensors |
|---|---|---|
| As shipped (two runs) | 237-245 MiB | 410-411 MiB |
| Quota of 250,000, and the response reserved at its final size (three runs) | 212-246 MiB | 360-417 MiB |
| As shipped, `MALLOC_ARENA_MAX=1` | 186 MiB | 364 MiB |
| As shipped, `MALLOC_MMAP_THRESHOLD_=1048576` | 169 MiB | 295 MiB |

I expected the smaller quota to save 100 MiB. It saved nothing outside the noise, so
it was dropped. Two requests are parsed before the quota sees them, and glibc keeps
freed memory. Fixing the mmap threshold saves 115 MiB, but it changes every large
allocation of the node and was not measured on the main job, so it is not set.

So the worst flood adds about 380 MiB. An idle node stays within its budget; a node
under the reference load, at about 210 MiB, would not.

## Cost for each reading

A profile of one of five nodes under the reference load (0.33 of a core, busy
server) has 3.0% in parsing and name lookup, or 1.6 µs for each reading, and about
10% in all of HTTP, system calls included. The target of 25,000 readings/s on a core
allows 40 µs. A hand-written parser in place of simdjson's DOM could gain 3% at
most, so none was written.

## Parameter sensors

A parameter change is logged as a reading of `OBJECT:PARAMETER`. The ingest routes
resolved these names like any sensor, so an `ingest` token could do what
`POST /v1/changes` reserves for `admin`. They now refuse them. The cost is that an
export with changes cannot be posted back as it is.
