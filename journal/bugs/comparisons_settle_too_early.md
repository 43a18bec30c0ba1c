# Comparisons were ranked while their changes were still in effect

- **Found by** independent model-run tests of planners' questions.

| Request | Called settled with | Truth |
|---|---|---|
| Two repair orders, with a horizon of 2 h | -173 and -180 jobs | -307.5 and -277.5, the other rank |
| A dwell time of 4 h for five minutes | -107 jobs, rank 2 | 0, rank 1 |
| The end of a live stop of 6 h | +120 | +360 |
| Overtime in the body shop | A gain of 0, with 60 bodies in the store | 60 a day |

- **Cause.** Only `stop_for` had a duration, the lead time came from the plant file, and overtime was dated at its reading. A stopped line keeps equal contents,
  which passed for a complete effect.
- **Fix.** `ChangeEffects` classifies the converted readings in one place: a repair ends like a stop, behind the others of its crew, a value that is set back is temporary,
  and longer times lengthen the lead time. Each run also reports a digest of the stops and known repairs at its end, and a pair that differs in it is not settled.
  That covers stoppages of the live twin, which the request does not show.
- **Rejected.** Comparing all objects that are down at the end: sampled failures differ in nearly every pair of a large plant. Dating overtime at its first effect for
  both rules: overtime of a whole plant would be extended although its contents are equal.
- **Found by the review.** "Set back" first meant the plant file's value. After a live change, a return to the live value settled at -205 jobs for a true -10, and a lasting
  return to the file's value never settled. Each run now reports a digest of its changed parameters, which the pair compares. A query of the live values would cost each what-if one of the whole plant.
- **Also.** A change with `watch` and `stop_for` counted as no change, so a study reported -199 jobs as the best gain. `watch` now needs a change of its own.
- **Tests.** `test_what_if_unfinished_effects.py`, and `test_return_to_*` in `test_what_if_settling.py`.
- **Left.** With `precision`, each repetition is judged with its own number of replications, so the extension can differ from that of a fixed number.
