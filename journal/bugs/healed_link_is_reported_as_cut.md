# Status reported a healed link as cut, and no zone's loss as survivable

- **Found by** the simulator, `--zones --seed 331005664` of commit fefc25de: 60 s after all links had healed, status still warned about three.
- **Cause.** A detour returns to its direct link only in a pause of its traffic, which a busy link never has. Status and the zone verdict counted every detour.
- **Fix.** They count only one whose direct link has not answered its last ping. If the relay of another fails, its traffic returns to the link within one timeout.
- **Test.** `MessengerTest.ABusyDetourOfAHealedLinkEndsWhenItsRelayIsSilent`.
