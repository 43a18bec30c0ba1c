# A count sensor before the first gate never corrected its store

Script: `first_store_ignores_count_sensor`.

**Found by.** An independent model-run test. A store that reported 0 held 30 bodies, and nothing was `undetermined`.

**Cause.** After its first value, a level corrected only a store between two gates.

**Fix.** A source without a gate counts as a gate without a debt. Behind the last gate, the level pushes its surplus on, because those parts have been counted.

**Tests.** `TrackedLineTest.LevelCorrectsAStoreBeforeTheFirstGate`, `ContentsTest.LevelBehindTheLastGatePushesItsSurplusOn`.

**Cost.** What such a source supplies too much shows as `withdrawn`.
