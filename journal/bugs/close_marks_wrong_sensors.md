# A close marked sensors that had a source

- **Found by** an independent model-run test, after closes began to log outages. No release had these bugs, except the repeated marks after an expiry.
- **Symptom.** Committed bad quality, and an `observed_share` of 0, for sensors whose source was sending.

| Trigger | Cause | Fix |
|---|---|---|
| A successor sent a value from just before the `DELETE` | The mark was stored while its time was open to other holders | [It is stored when its time is closed](../outage-sources.md#when-a-close-is-logged). |
| A writer without a hold sent again after its close, while commit waited | Each wave that named the loss marked the newest reading | A primary plans each loss once. |
| A source started again within its `max_disorder`, and repeated its value | Only a watermark after the mark ended an outage | So does a current watermark of a hold that began after the close. |
| An area token closed the source of another area, which had no hold | Only holds have owners | The loss carries the token's areas, and marks only their sensors. |
| Any source was closed while a sensor's source was unknown | Each loss marked such a sensor | Only an expired hold does. |

- **Tests.** `CloseOutageTest`, `HoldTest.ACloseMarksNoSensorWhoseSourceIsUnknown` and `test_close_marks_only_the_areas_of_its_token`.
- **Cost.** Commit uses waves instead of grants until it passes the time of a close. Not measured. After an upgrade, a close leaves an unbound sensor observed, as earlier releases did.
- **[Fixed since](poller_gets_modeled_jobs.md).** A poller with a new `Writer` for each poll has its gates released between polls: 29 jobs for a counter that rose by 4, with an `observed_share` near 0.
  With `max_disorder=None` it gets 4. A close without a mark was rejected, since every stopped connector then counts as an observed stop, with no sign of it.
  Not built: a release of the gates only after `max_hold`, for which the model must tell a close from an expiry.
