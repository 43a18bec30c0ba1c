# A source built a removed variant

- **Found by:** the model-run review of the fixes of edits, with `removed_variant_is_still_built.py`.
- **Symptom:** A live `variant_mix` kept a variant that an edit had removed. No release has the bug.
- **Cause:** An edit compared only the weights that the file gives the source.
- **Fix:** An edit also ends a live mix that gives weight to a removed variant or color.
- **Test:** `EquivalenceTest.AnEditEndsALiveMixWithARemovedName`, which failed before the fix.
- **Cost:** None known.
