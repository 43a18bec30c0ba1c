"""Clients, load and fault injection that the checker and the benchmarks share."""
