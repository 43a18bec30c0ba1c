# A drain stopped commit to copy a tail

- **Found by** an independent model-run test of replication.
- **Symptom.** A drain of one of twelve nodes stopped commit for 2.4 to 5.9 s with a tail of 7 million readings.
- **Cause.** An LP with a new home kept one of its five members, and the start record needs three.
- **Fix.** Each epoch keeps previous members, as witnesses where possible, until three have the tail. Further epochs complete the move.
- **Tests.** `PrimarySelectionTest.EachEpochOfAMoveKeepsAQuorumAndAddsAMember`.
- **Cost.** A move to five other nodes takes three epochs instead of two.
- **Left.** An epoch with another cause also advances the move, and may then wait for a copy. That may explain one run that stopped commit for 6.4 s on an overloaded machine; its logs were not kept.
