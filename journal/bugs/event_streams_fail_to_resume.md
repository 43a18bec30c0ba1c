# Event streams that never completed or resumed

- **Found by** independent model-run tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A search of three days for alarms failed after 30 s. | It was silent until the first match, and the clients take 5 s of silence for a failure. | Both clients ask for `progress` markers, and drop them. An export likewise has heartbeats, if it has an end marker. | `test_search_for_events_asks_for_markers`, `test_command_follows_a_quiet_plant` |
| An `EventSource` gave up on a node with an empty disk. | Only the route replaced a 503 with an empty stream, and the server refuses earlier. | The connection replaces it. | `EventSourceGetsAnEmptyStreamInsteadOf503` |
| A follower of `object` got 404 after an edit had removed the object. | The name was resolved only from the cursor on. | With a cursor, any revision's name is valid. | `test_cursor_stays_valid_after_its_object_is_removed` |

- **Cost.** None measured.
