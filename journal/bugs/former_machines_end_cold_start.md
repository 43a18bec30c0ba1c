# Former machines pass for their replacements

Scripts: `former_machines_end_cold_start`, `replaced_machine_returns`.

- **Found by** the model-run tests of identity and of the operator's tools.
- **Symptom.** A cold start read two former machines instead of their replacements, and lost 20 committed readings. In a running cluster,
  a former machine took the links of its replacement, which stayed evicted.
- **Cause.** Any process that claimed an index was that node.
- **Fix.** The activation of an epoch records the replaced disks of each index in the register. Handshakes carry the disk id, and a link refuses
  a replaced disk. A relayed call carries the caller's table, which also covers the fencing of evicted replicas. A voter discards its
  replies when the table changes. A replaced disk that answers at the owner's address is the current machine with an old disk, which must
  rejoin. A former machine may have the same host name, so the peer connects to that address itself.
- **Tests.** `ReplacedDiskTest`, and the `IdentityTest` cases on former machines and on an old disk.
- **Cost.** New fields in the register and on the wire. Of the replacements under earlier releases, only that of a control node's first disk is
  known. Going back to a former machine needs an empty `data_dir`. The speed was not measured.
- **Rejected.** A union of all lists would keep a value that was accepted but never chosen, and could refuse both machines; the table of the
  highest epoch applies instead. Refusing the disk everywhere would break the return with an old disk.
