# Searches stopped a station before the shift, and cut off overtime

- **Found by** independent model-run tests of the dashboard and of planners' questions.
- **Symptom.** Six hours before the next shift, a search said that the booth may stop for 2 h, where a what-if of that stop met the target in 0 of 20 runs.
  A search of overtime for `paint` found no value, although 30 minutes suffice.
- **Cause.** The stop began at the fork. The window covered only each alternative's most frequent overtime, and `paint` has a minority of the objects.
- **Fix.** A searched stop begins with the window. The window covers the longest overtime that an alternative or a search sets.
- **Test.** `test_searches_act_within_the_next_shift`.
