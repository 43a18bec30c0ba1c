# plant_edits_exceed_memory_budget, edited_plants_exceed_memory

- **Found by** the model-run tests of scale and of what-ifs.
- **Showed** as 60 MiB more on every node for each edit of the reference plant, and for each what-if with an edited plant.
- **Cause:** unused models stayed for five minutes, up to 800,000 objects, whatever the budget.
- **Fix:** they get what the memory account has room for, and at most a quarter of the budget. They yield to other consumers, so they cause
  no refusal. Uncommitted revisions and the last unused one always stay, because loading them would block the protocol thread.
- **Test:** `ModelStoreTest`.
- **Cost:** an older revision or an edited plant is loaded again sooner; not measured.
- **Failed:** keeping every queried model for a minute. Each revision is queried while it is current, so twelve edits still took 917 MiB.
- **Fixed since:** [a query across three or more revisions kept them all](queries_keep_every_revision.md).
