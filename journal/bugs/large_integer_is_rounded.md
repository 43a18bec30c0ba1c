# An integer beyond 64 bits was rounded and acknowledged

**Found by.** The model-run test of earlier leads. 2^64 + 1 was stored as 2^64, and `1e400` refused its whole batch.

**Cause.** A second parser, for bodies with such numbers, converted them to doubles before they were checked.

**Fix.** One pass over the text replaces those numbers. An exact integer, or JavaScript's spelling of a double, is
accepted. Any other refuses only its reading.

**Test.** `ReadingsParserTest.RefusesOnlyTheInvalidReading` and `AcceptsIntegersBeyond64BitsThatSpellADouble`.

**Cost.** None for a body without such a number.
