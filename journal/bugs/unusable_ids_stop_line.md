# Padded or overlong body IDs stopped the twin's line

- **Found by** an independent model-run test. 436a7b59 has it too.
- **Symptom.** A reader sent eight VINs, padded with NUL as a PLC's register has them. All got 200, and the twin had no job, an `observed_share` of 1 and no discrepancy. IDs of over 20 characters, or with a suffix such as `;OK`, did the same.
- **Cause.** Each text outside the syntax was the one failed read. So the register never seemed to change, and a reader's first failed read is ignored.
- **Fix.** Control characters around an ID are dropped, like spaces. Any other such text with a digit is a failed read that differs from other texts, so each body passes with the ID that it has.
- **Rejected.** Refusing such values: readers send error codes such as `ERR 05` for a body that did pass.
- **What failed.** A further independent model-run test broke the first version. `NOREAD` with the time gave 390 jobs for 100, and `ERR 05` on both sides of an outage passed for one body, which lost 30.
  A text that starts with a failed read's name is now that failed read, and no failed read proves that the line has stood.
- **Tests.** `GateTest.PaddedAndUnusableIdsAdmitTheirBodies` and `ErrorCodesCountLikeAFailedRead`.
- **Cost.** Model version 6. Two different codes for one body, such as `ERR 05` and `ERR 06`, are two failed reads.
