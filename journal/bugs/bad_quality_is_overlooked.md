# Bad qualities were dropped or applied as good values

- **Found by:** an independent model-run test.
- **Symptom:** Three inputs hid a bad quality. The row `06:10,,Bad` of a wide table was neither stored nor counted.
  Under the tag map row `*`, `Speed.Quality` beside `Speed.Value` was ignored. A `statusCode` such as `{"code": N}` or
  `StatusCode(BadTimeout)` was counted as unused.
- **Cause:** An empty cell looked only at its tag's own quality column. Qualities were paired, and the keys of a status
  were found, only by their exact text.
- **Fix:** A row with only a bad quality describes every tag. Tables, JSON and line protocol pair a quality without
  case, unit and a `Value` suffix. In a wide table, a bad cell in an unpaired quality column that resembles a used tag
  fails the file. A status is read from the spellings of common OPC UA libraries, and an unknown object or a text with a
  bad status in `statusCode` is refused.
- **Test:** `BadRowWithoutValuesDescribesEveryTag` and `WildcardHidesNoSpellingOfATagsQuality` in historian_csv_test.cc;
  `BadStatusCodeIsBadInEachSerialization` and `QualityDescribesAFieldInAnotherSpelling` in mqtt_json_test.cc.
- **Cost:** In a sparse table, a bad row without a value also marks the tags that it did not mean, until their next
  values.
