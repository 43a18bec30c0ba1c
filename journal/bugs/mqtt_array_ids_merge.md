# Two devices fed one sensor

Found by the second model-run test of the connectors.

| Script | Cause | Fix | Test |
|---|---|---|---|
| mqtt_restart_changes_series_owner `--two-bridges` | Each bridge had its own bindings | A bridge claims them in the cluster, as line protocol does, and defers a sensor's readings until the reply | `test_sensor_has_one_series_across_connectors` |
| mqtt_array_ids_merge | An `id` on a sensor's topic always counted as a message ID | Two IDs with one sensor and time in a message are series | `IdsWithOneTimeInAMessageAreSeries` |
| unknown_tag_merges_series, for `robot` | The key had no role | `robot`, `robot_id` and `robot_name` name devices | `RobotIsADevice` |

**Cost**, not measured: a request for each 500 series that are new to a bridge's process, during which their readings and the watermark wait;
a route; a field of stored claims, whose default means line protocol. A sensor that moves to another connector under another tag needs the tag map.
Several robots that report to one sensor on purpose need it too, or `--ignore-field`.

**No fix exists** for a key without a role, so the script now uses `gun`. Renaming `gun=G1`, `gun=G2` gives `shift=early`, `shift=late`, which is documented
to be one series, so only a list of names can separate them. Treating two values of one instant as two series was rejected for files:
a row number or a comment differs in every row.

**Left.** A claim that an earlier release made without the robot admits every robot until the tag map changes. A node that does not know a sensor yet
stores no claim for it, until the bridge's next start.
