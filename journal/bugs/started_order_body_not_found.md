# Some bodies were not found

Also watch_denies_body_of_removed_source.

- **Found by** the model-run tests of queries. `GET /v1/parts/ID` gave 404 for a started order before its first reader, and a `watch` called a shipped body
  `unknown` after an edit had removed its source. The random plants showed the same for a source that gains a reader.
- **Cause.** The two routes each had a search of their own, and each lacked a case of the other.
- **Fix.** Both use `query_started_bodies`. A `watch` that the state at the fork does not resolve runs the search of `GET /v1/parts/ID`.
- **Tests.** tests/end_to_end/what_if/test_what_if_after_edits.py: the started order, and the bodies of random plants.
- **Cost.** One more query for an absent ID without a departure record. A watched generated ID that is not resolved at once costs a bisection of one LP's history. Not measured.
- **Left.** A body with a generated ID and no departure record has no `fate`.
