# Each epoch excused all lag

- **Found by** the model-run test of commit.
- **Symptom.** A source that advanced at 5% of real time still held after 70 s, while one node restarted every 10 s.
- **Cause.** `restart_hold` excused the whole lag and removed the deadline for catching up.
- **Fix.** An interruption of under 3 s excuses only the lag that it adds. It restarts the deadline once, until the source makes progress.
- **Test.** `SourceTableTest.LaggingSourceExpiresDespiteFrequentEpochs`.
- **Cost.** None known; not measured.
