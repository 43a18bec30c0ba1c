# mqtt_bridge_ignores_restored_revision

- **Found by** the second model-run test of the connectors.
- **Symptom:** after a restore and an edit, a running bridge refused the new sensor.
- **Cause:** it compared only revision numbers, which a restore reuses.
- **Fix:** it reloads its catalog when the cluster ID changes.
- **Test:** `test_follows_the_revisions_of_a_restored_cluster`.
- **Cost:** one more download of the sensors after a restore.
