# Formatted numbers became body IDs

- **Found by:** an independent model-run test.
- **Symptom:** A historian file with a reader's `4711.0` and `0.0` made 21 bodies pass for 10. `0.0` was a body, and
  `4711.0` was not the order `4711`.
- **Cause:** `convert_body_id` refused only exponents.
- **Fix:** Text for a `body_id` sensor loses its zero fraction by the function that orders and inventories use, and its
  thousands separators. `4.711` is both a valid ID and a German 4711: it stays an ID unless the file may have decimal
  commas, and then needs `--decimal-separator`.
- **Test:** `NumberFormatIsNoPartOfABodyId` in src/formats/csv/historian_csv_test.cc.
- **Cost:** A file or connector can no longer deliver an ID such as `4711.0` as such. `POST /v1/readings` still can.
