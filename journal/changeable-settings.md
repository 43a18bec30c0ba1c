# Changing settings on a running cluster

## Problem

`lateness`, `max_hold`, `retention` and `failure_timeout` were part of the genesis, so a change took
a backup and a restore. The right values show only in operation.

| Option | Flaw |
|---|---|
| Each node reloads its configuration file | Nodes disagree, and one with a shorter `retention` deletes what the others count as a copy |
| Waves carry the settings | Commits continue during the change, so the time through which the old `retention` may have deleted is not known when the change is written |
| **The change is a request in the register, and the next epoch applies it** | One recovery, as for a drain |

The coordinator that wins the next ballot knows the old epoch's final commit point T. It raises
`retention_floor` to T minus the old `retention`, in the write that activates the settings. Without the
floor, a longer `retention` would make replicas count deleted segments as missing. The settings travel
in the epoch's configuration, and each node stores them in its genesis, so no reader of a setting changed.

## A long failure timeout

With `failure_timeout` 10 s no cluster started. Heartbeats went out at a fifth of it, they carry the clock
samples, and a sample lives for 2 s: there were never two. Heartbeats are now at most 100 ms apart.
That also lets nodes with the old, shorter timeout follow a coordinator that already has the new one.

## Backup and restore

A restore took the settings from the configuration file, so a file with the original, shorter `retention` deleted
restored history. A repeated backup also kept the settings of its first run. Each backup now stores the current
settings, and a restore uses them unless it is given `--file-settings`.
