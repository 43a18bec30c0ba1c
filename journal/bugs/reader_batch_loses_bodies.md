# The limits against corrupt sensors ignored valid readings

Scripts: `reader_batch_loses_bodies`, `faster_line_becomes_counter_jump`. Found by the model-run test of the plant model's fixes. 37eeff9 had neither bug.

- **Symptoms.** Of 2,000 IDs that a source's reader reported at once, 256 entered a buffer of 3,000. After a live change had made a line 60 times faster, a counter that was polled every 5 minutes gave no job.
- **Causes.** A reader discarded IDs beyond 256 sightings, or 1,000 in a burst. A station below 1 s judged its counter by the slowest object of the plant file.
- **Fix.** A reader admits as many IDs as the objects around it hold, up to 10,000. Those beyond 256 wait in pages (`plant/tracking/sighting_queue.h`), so one instant's work stays bounded. The line's interval counts as at most 1 s.
- **Tests.** `InputBoundsTest.ReaderAdmitsALotThatFitsTheBufferInOrder`, `LotSizeHasALimitInAnyBuffer`, `CounterOfAFastStationFollowsAChangeOfItsLine`.
- **Cost.** A lot enters at 256 bodies a second. A corrupt reader beside a large store invents more bodies. On a station below 1 s, a corrupt increase of up to 100 plus 10 a second counts as production. Record kind 125 belongs to model version 4. Speed was not measured.
- **Failed attempt.** Four pages a second gave 8 s of lag when 10,000 IDs renamed the parts of a full buffer in a plant of two LPs. One page a second gave 2.2 s, against 1.1 s for 256 IDs, on a busy host.
- **Not changed.** A lot that exceeds the capacities of the plant file is still cut off, and reported as `excess_readings`.
