# Two devices fed one sensor unnoticed

- **Found by** the model-run test of the connectors. The first fix only warned; the [second](#every-tag-identifies) refuses.
- **Symptom.** Gun G1 reported a fault and G2 none, beside the same tag. The fault was cleared, in CSV, JSON and line protocol, without a warning.
- **Cause.** A field without a role is context, which is documented to change.
- **Why no refusal is right.** Renaming `gun=G1`, `gun=G2` gives `shift=early`, `shift=late`, which the released docs promise to be one series. Options:

  | Refuse if | Flaw |
  |---|---|
  | The field is not in a list of context names | Breaks each documented sender with a tag of its own, such as `lot` |
  | The field is in a longer list of device names | Never complete, and adding `robot` [caused regressions](robot_field_hides_station.md) |
  | A value returns (G1, G2, G1) | So do a shift, a variant and an operator; the first switch is already wrong |
  | Two values have one instant | Done within a request and for IDs in a message. In files, a row number or a comment differs in each row |

- **Change.** `ContextMonitor` compares each value's unused fields, tags, locations and JSON `id` with those of the sensor's first value. It warns once for each
  field that differs, with both values and both remedies: on stderr of `simulate`, `feed` and the bridge, and in a node's log and the metric `varying_tags`.
- **Tests.** `tests/end_to_end/connectors/test_context_warnings.py`, and the `Warns...` tests of the three formats.
- **Cost**, not measured: a copy of these fields and a lock for each value (line protocol: for each sensor in a request), and the first copy of each
  sensor outside `memory_budget`, at most 32 fields of 200 bytes. Real context, such as a message ID, gets one warning until it is ignored.
- **Left.** Each process compares only what it has received since its start, so two senders that never use the same node get no warning.
  Nor does a field that is read as a series and ignored by the tag map.

## Every tag identifies

"No refusal is right" was a wrong conclusion: a refusal names its remedy, and a merge commits a wrong state. Line protocol now follows InfluxDB,
except for six context tags. In CSV and JSON an unknown field may be a comment, so only `gun`, `tool` and `axis` were added.

Stored claims lack these keys, and must not refuse their own series after an upgrade.

| Option | Result |
|---|---|
| A new scope for all claims | Not built: another device could take each sensor during the upgrade. |
| Every claim compares only its own keys | Not built: a first line without `gun` would admit all guns for ever. |
| **New claims of line protocol have a suffix** | A claim without it compares as before. Its guns still merge, with the warning, until the tag map changes. |
| A tool is part of the bridge's claim, like `robot` | Not built: it differs from the stored claim. |
| **A tool has a second claim** | The series keeps its names and its claim, and the first tool gets the sensor. |

**Tests.** `EachTagExceptContextIdentifiesASeries`, `IncompleteClaimComparesOnlyItsRecordedKeys`, `ToolSeparatesSeries`, `BindingWithoutAToolAdmitsTheFirstTool`.

## Two values of `host`

These send `weld,host=a fault=0`, `weld,host=b fault=1`, `weld,host=a fault=0` and so on:

| Sender | Needs |
|---|---|
| Two lines with equal station names | A refusal of `b` |
| Two redundant Telegrafs that sample one PLC in turn, or a standby that takes over and hands back | Each value stored |

Telegraf drops refused lines, and `host` is its default tag, which changes with each new container. So a refusal at the first change loses data in plain use.
A refusal only while both hosts are active comes after the first wrong value, and with writers of changes it cannot know that. Neither was built; the warning names the field that decides.
