# The baseline cache of a node

## Problem

A [differential run](differential-simulation.md) reads its baseline at random, so the baseline must be in
the node's memory. For the reference plant that is about 80 MB, of a what-if budget of 256 MiB that also
holds the run. Thirty baselines are on thirty nodes, and the other nodes can help only with a copy.

## Decisions

These follow from constraints; we built no alternative.

- **The memory form is the wire form**: immutable pieces of 256 KiB, indexed by views. Serving a piece is
  one copy, so the protocol thread does it, and an extension shares the old pieces.
- **The receiver pulls one piece at a time** on the bulk lane. That paces itself, puts at most one piece
  for each copy ahead of a query, and leaves no state at the source.
- **A hash chain names each prefix.** Two nodes may record the same baseline with different horizons, and
  so with different checkpoints and piece boundaries, and a source may replace its baseline during a copy.
  The first design resumed by piece count, which would have joined two recordings. On a mismatch the
  source starts again at piece 0. The request also carries the model and encoding version.
- **Every failure is a cache miss**, and a miss is a full run with the same result.
- **Readings come first.** The limit is the smaller of the what-if budget and what the node's memory
  account has left, less a margin. Above it the node evicts unused baselines, then cancels copies, then
  cancels a recording, whose run continues. What-ifs report at most that limit to the account: reporting
  more would make the node refuse readings for the sake of a what-if.
- **Baselines are freed in executor tasks**, because each is hundreds of large allocations.
