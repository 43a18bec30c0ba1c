# mqtt-backlog-before-revision, mqtt-keeps-removed-sensor-name

- **Found by** the model-run test of the connectors.
- **Symptom:** after an edit of the plant, all 10 readings of a new or renamed sensor were `unknown_sensor`.
- **Cause:** the bridge decoded a backlog before its next poll for revisions, and its catalog only gained names.
- **Fix:** a message waits in `MessageQueue` until a poll that began at most 400 ms before its arrival has found no further
  revision; a switch has a lead of 500 ms. The catalog has each revision's names and switch time, and a series is resolved at its
  reading's time.
- **Limit:** a bridge knows no revision before the one in which it started.
- **Test:** `test_backlog_is_resolved_in_the_revision_of_its_time`.
- **Cost:** one `GET /v1/status` for each edit. While no node answers, messages are not decoded until 64 MiB wait, so a request for
  a Sparkplug birth waits too.
- **Checked since.** A bridge that was killed before the removal of a sensor, and restarted within `max_hold`, stored its backlog (one run).
