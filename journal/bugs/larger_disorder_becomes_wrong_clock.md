# A disorder that rose by over 2 s counted as a wrong clock

- **Found by** a review of [larger-disorder-is-wrong-clock](larger-disorder-is-wrong-clock.md).
- **Symptom.** A source whose watermarks trailed its correct clock by 100 ms, and then by 6 s, lost its hold.
- **Cause.** An explicit watermark was taken for a sample of the source's clock.
- **Fix.** Lower explicit watermarks end a hold only with a new reading that breaks the earlier watermark, or if they
  fall by more than the lag that a hold allows. Reports carry the oldest reading's time.
- **Test.** `HoldFaultTest.LowerWatermarksShowAWrongClockOnlyWithALateReading`.
- **Cost.** A source with explicit watermarks whose clock steps back by less than 2 s + `max_hold`, and which has no reading
  until its clock has passed the old watermark, sends the same requests as one with a larger disorder. It keeps its hold as
  `behind`, and the commit lag grows by the step. Ending both holds would refuse punctual readings.
