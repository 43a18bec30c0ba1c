# Padded or overlong body IDs stopped the twin's line

- **Found by** an independent model-run test. 436a7b59 has it too.
- **Symptom.** A reader sent eight VINs, padded with NUL as a PLC's register has them. All got 200, and the twin had no job, an `observed_share` of 1 and no discrepancy. IDs of over 20 characters, or with a suffix such as `;OK`, did the same.
- **Cause.** Each text outside the syntax was the one failed read. So the register never seemed to change, and a reader's first failed read is ignored.
- **Fix.** Control characters around an ID are dropped, like spaces. Any other such text with a digit is a failed read that differs from other texts, so each body passes with the ID that it has.
- **Rejected.** Refusing such values: readers send error codes such as `ERR 05` for a body that did pass.
- **Test.** `GateTest.PaddedAndUnusableIdsAdmitTheirBodies`.
- **Cost.** Model version 6. Two different error codes for one body are two failed reads.
