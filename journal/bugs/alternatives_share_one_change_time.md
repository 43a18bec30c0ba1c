# Alternatives were judged from the last change of any of them

- **Found by** reading the code.
- **Symptom.** In a comparison of 10 h, a stop at 10 minutes was not settled, because another alternative stopped at 9 h. Asked alone, it was settled. We found no false `is_settled`.
- **Cause.** The request had one end of the changes, one lead time and one check period.
- **Fix.** Each alternative has its own. The common ones still choose the extension. All runs take the samples of all check periods.
- **Test.** `test_alternative_is_judged_from_its_own_changes`. `test_what_if_truth.py` compares the settled effects of such comparisons with runs of 168 h; it passed with 24 seeds, and keeps 4.
- **Cost.** Up to three more samples, and two estimates of the lead time, for each alternative.
