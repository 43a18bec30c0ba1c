# A former machine passed for its replacement through a relay

- **Found by** an independent model-run test of machines that change identity.
- **Symptom.** A cold start with two empty voters read a former machine that had its replacement's host name. The commit point fell by 0.4 s, and commit never resumed.
  Separately, a restarted node that was no voter kept asking the coordinator's former machine to join.
- **Cause.** Nodes that are no voters do not store the list of replaced disks, so they accepted the former machine after a restart, and relayed its messages.
  The receiver checked the address that the sender claimed. Fences of logs took the same path.
- **Fix.** The sender claims no address. The first relay adds the owner's, and only if it knows the disk as replaced, in which case its link has verified that address.
  Every welcome carries the list, an empty node keeps it until it has the genesis, and a machine that knows itself as a former one closes its links.
- **Tests.** `MessengerTest.OnlyTheRelayCanVouchForTheAddressOfAReplacedDisk`, with a mutation; `TcpNetworkTest.AnEmptyNodeLearnsALargeTableFromAnyConnection` and `ReplacedDiskTest.ClosesItsLinksToANodeThatDoesNotKnowIt`.
- **Cost.** A welcome grows by about 40 bytes for each replaced node, so a reply may now have 1 MiB instead of 4 KiB. The smaller limit would have broken a refusal after about 100 replacements.
- **Rejected.** Refusing every relayed message of a replaced disk would strand a current machine that has an old disk and a cut link.
- **Left.** A replacement that never became a member is not listed, and displaces its successor if it runs again. Had it stopped before it fetched the genesis, its disk would be empty, exactly like that of an intended
  replacement. Both count as one faulty machine, whose disk no recovery trusts.
