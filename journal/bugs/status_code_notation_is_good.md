# A bad OPC UA status in another notation was good quality

- **Found by** the model-run tests of the connectors. 37eeff9 has the bug.
- **Symptom.** Values with the `StatusCode` `2,147,483,648`, `808C0000`, `16#8000_0000` or `0x80000000 (Bad)` were stored as good.
- **Cause.** That field may hold a machine's state, so text that is no code is ignored. `80000000` was read as a decimal number.
- **Fix.** `parse_code` reads these four notations, in all formats.
- **Test.** `StatusCodeKeepsItsSeverityInEachNotation`.
- **Cost**, not measured: four regular expressions for a code of eight or more characters. A decimal machine code such as
  `40010000` has the same text, so its value now has bad quality; the changelog has the upgrade step.
- **Left.** Other text, such as `########`, is counted as ignored, as documented. `--quality-field` makes it an error.
