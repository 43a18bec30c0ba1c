# Applying a cluster's first file restored the offsets of another zone

- **Found by** the model-run test of the plant model. A cluster started from a downloaded file whose `time_zone` was changed to Tokyo. Applying the same file gave it the offsets of Berlin.
- **Cause.** A new cluster compared `utc_offsets` with tzdata, but an edit only with the lists that this cluster had stored.
- **Fix.** An edit compares a list that the cluster has never stored with tzdata, as a new cluster does.
- **Test.** `OutdatedValuesTest.FileThatStartedTheClusterRestoresNoOffsets`.
- **Cost.** One tzdata lookup for each such calendar; not measured.
