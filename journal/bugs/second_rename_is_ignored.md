# A second exchange of the same two names was ignored

- **Found by** a model-run test of the cases that earlier fixes had left.
- **Symptom.** The edit was `applied`, but the objects kept their names and exchanged their links. A file without `renamed_from` in between did not help.
- **Cause.** `renamed_from` may stay in the file, so one that equals the stored one was skipped. Removing it was no difference, so that was never stored.
- **Two inputs that are equal.** After an exchange, a file with the same two fields and reversed links is (a) a second exchange, or (b) an edit of the links.
- **Fix.** This concerns only a stored `renamed_from` whose name is in use again. Its removal is a difference. If its entry changes, and is at least as close to the entry with that name
  as to its own, the edit gets 400, which names both steps.
- **Another site.** Shifting names twice (`s1` to `s2`, `s2` to `s3`, and then also `s3` to `s4`) made `s3` a new object. A rename now applies again if another one takes the entry that has its new name.
- **Rejected.** Refusing every edit that keeps such a field: the file from `GET /v1/plant` has it.
- **Tests.** `RevisionTest.SecondExchangeOfNamesNeedsAFileWithoutTheFirst`, `RevisionTest.NamesCanShiftTwice` and `test_names_can_be_exchanged_twice`.
- **Cost.** An edit of one of two equal objects that have exchanged their names must remove its `renamed_from`.
- **Left.** A second exchange of two entries with equal fields equals a repeated request, and is not among the printed differences.
