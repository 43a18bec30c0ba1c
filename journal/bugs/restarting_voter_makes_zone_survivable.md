# A restarting voter made the loss of its new zone count as survivable

- **Found by** an independent model-run test, which destroyed each zone whose loss status called survivable.
- **Symptom.** During the adoption of zones, the verdict was wrong for 20 to 40 ms. The loss then stopped the cluster.
- **Cause.** A restarted voter votes before the epoch that admits it with its zone, so it counted as outside every zone.
- **Fix.** Only a voter that takes part in the epoch counts.
- **Test.** `ZoneVotersTest.VoterOutsideTheEpochIsOutsideNoZone`.
