# MTConnect logs lost pairs and conditions

Scripts: mtconnect-conditions-need-order, mtconnect-normal-drops-pairs, mtconnect_message_shifts_pairs, mtconnect_quote_rejects_file. Found by the tests of the connectors.

**Symptom.** A fault never ended, or one quotation mark rejected the log.

**Cause.** Conditions were applied in row order, the type of an item was guessed from one cell, and lines were parsed as strict CSV.

**Fix.** Conditions apply in time order. A line with a further known tag is no condition, unless it has a qualifier. A known tag
in the position of a value is an error. A quotation mark is text unless two enclose the cell.
The log does not state the types of its items, so a native code that is also a known tag, with a severity and nothing after it, is read as a pair.

**Tests.** historian_csv_test.cc, the last three `Mtconnect` tests.

**Cost.** The items of a log are held in memory and sorted (not measured).
