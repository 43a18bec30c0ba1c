# `feed` sent a reading of a sensor just after its removal

Found by a CI run: `test_paused_feed_sends_nothing_for_a_removed_sensor` saw one `unknown_sensor`.

A scan stops at a switch, but adds up to 20 ms of jitter to each timestamp, which could then lie after it.
The scan now skips such a reading. That test failed 16 of 60 runs before, and 0 of 60 after.

The cost is at most 20 ms of synthetic analog readings for each edit.
