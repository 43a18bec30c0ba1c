# A large request restores a deleted source's hold

- **Found by** the model-run test of the core.
- **Symptom.** A request with over 4,096 readings, or 256 sealed ones, is in progress at the `DELETE`. The source then holds again. 37eeff9 has it too.
- **Cause.** `ReadingAdmission::submit_watermark` submits the watermark as a later batch, and `ReadingRouter` dates the hold request only then.
- **Open.** No fix was attempted. An untested design: Date the hold request in `ReadingAdmission::submit_request`.
- **Test.** `tests/known_issues/identity/split_request_restores_hold.py`, an expected failure.
