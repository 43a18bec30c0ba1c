# A detour outlasted its cut, and failed with the relay's zone

- **Found by** an independent model-run review, with the simulator's `--zones --seed 2479` on 436a7b59.
- **Symptom.** The loss of a zone took the lag to 2.012 s. The surviving nodes suspected each other through nine epochs.
- **Cause.** Links that were cut in an earlier cold start had healed. A detour ends only while it is idle, so the busy ones still led through the zone. The search for another route then took 1.5 s.
- **Fix.** A detour remembers that its direct link answers, and returns to it at the first silence.
- **Test.** `MessengerTest.ABusyDetourOfAHealedLinkEndsWhenItsRelayIsSilent`. On the same schedule, the seed activated an epoch 0.44 s after the loss instead of 1.96 s.
- **Cost.** A peer that merely stalls ends such a detour too, which costs its term once.
