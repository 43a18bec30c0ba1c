# One path for all formats

## Problem

Small inputs in the style of real clients and exports showed about 30 ways in which release
0.1.0 lost or misread a value without a message. Each of the four parsers had its own code for
names, qualities and values, so each had its own defects.

Now a parser yields only a `SeriesName` and a `Sample`. `SeriesResolver` and `BatchBuilder` do
the rest, and each call ends as one reading, refusal or ignored count. `ConservationTest`
writes the same random values in four formats and compares each result with one model.

## Two series and one sensor

| Option | Flaw |
|---|---|
| Match only full tags | Breaks every documented use of a short name. |
| Refuse both series once there are two | A stray publisher stops a working sensor. |
| Let a binding expire after a silence | A sensor that reports only changes is taken over. |
| **The first series keeps the sensor** | The binding is in memory: another may be first after a restart, or at another node. A bridge's refusals show that. For line protocol see [series-claims.md](series-claims.md). |

A gateway may send `weld.current` both as a topic and as a field of a larger message. That
name was chosen for the plant, unlike `Temperature`, so it has one binding for each form.

## Quality codes

| Code | Good in | Bad in |
|---|---|---|
| 0 | OPC UA, AVEVA | OPC DA, Sparkplug |
| 1 | WinCC, booleans | OPC DA, AVEVA |
| 133 | AVEVA | OPC DA |

So without a convention only the codes on which all agree are read. The obvious mask for
OPC DA, `(code & 0xC0) == 0xC0`, is wrong for Sparkplug: its stale code 500 is 0x1F4.

Telegraf's source shows that a bad status keeps the last good value and timestamp, and that a
node which was never good has no value field. Hence sequence 1 for bad quality, and the tag
`sensor` in the example. Its sample configuration says that inline nodes do not support
`default_tags`, which the first version of the example used.

## Unused columns

Refusing every unused column would reject exports with a unit or a row number. The first version
checked a few names and whether a column varies within a tag. It passed 10 of 11 one-row probe
files with a column such as `Flags`, `QC` or an offset. So more names, numeric content and
variation are all checked, and only ever to refuse.

That was the wrong guess. The next set of ordinary inputs had a `shift`, an `order`, a
`receivedAt` and an `error: false`, and all were refused. Worse, the list of quality names did
not only refuse: `status: "ERROR"` beside a fault code stored the fault as `null`.

| Option | Flaw |
|---|---|
| More exceptions for harmless names | Each export has new ones, and the lists had already needed two rounds. |
| No conventional names at all | Every `quality` or `ts` would need an option. |
| **A role needs the user's word, the format's definition, or a name that can mean nothing else** | A `status` column of OPC DA codes, or a device column with an unusual name, is now only counted as ignored. The changelog has the upgrade step. |

Two findings on the way:

- With the check of unused columns gone, a second quality column such as `Questionable` would
  have been dropped, so all quality columns now apply.
- Dropping every unknown tag of line protocol would merge `phase=1` and `phase=2`. Unlike `host`
  or `shift`, such a tag has two values at one instant, and that is refused within a request.

Error codes were stored as values because the general walk knew no format. OPC UA's variants
are now read by type (Part 6, 5.4.2.17 and H.8). That text omits only a null value, but
node-opcua's compact encoding also omits `false`, so an omitted value is the type's default.

The aim was a smaller `formats/`, but it grew from 5,644 to 6,013 lines without tests.
The inference was shorter than OPC UA,
Neuron, context segments and the reordering of Sparkplug together.

## Speed

CPU time for each value, at 1,000,000 values on a busy machine:

| Input | Microseconds |
|---|---|
| JSON Lines | 0.3 |
| Wide CSV | 0.7 |
| Sparkplug | 0.6 to 1.0 |
| MTConnect log | 1.1 (2.3 with the time split by RE2) |
| Line protocol with quality | 2.1 |
| Long CSV with quality | 2.2 (2.8 with RE2) |
| MQTT JSON, one value for each message | 3.2 to 4.2 |

The profile is flat. The worst gap was a JSON object with a quality key for each of its keys:
30,000 pairs took 97 s, because each key searched its siblings. With a set it is linear, at
3 microseconds for each pair.

Classifying the tags again for each field took a request of 100,000 fields with 32 tags from 0.6 s
to 1.3 s. With the keys built once for each line it takes 0.46 to 0.63 s, against 0.44 to 0.76 s
before tags were classified.
