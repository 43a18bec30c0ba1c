# Buffers of capacity 0

Also enlarged_zero_buffer_is_not_reserved.

- **Found by** the model-run test of known leftovers. A diverter before two readers held a part, and an oven scrapped 431 bodies before an enlarged buffer.
- **Causes.** A part that waited for the reader of a preferred output did so inside the diverter. A link into a buffer of capacity 0 works by requests, which allow no reservation.
- **Fixes.** That part waits before the diverter. A change from capacity 0 behind an oven switches the link to immediate credits.
- **Wrong guess.** The first suspect was a revocation in the instant of a hand-off. That also left a part in the buffer, which now answers a revocation only
  after it has revoked its own grants.
- **Tests.** `ZeroCapacityTest`.
- **Cost.** Up to two more events for such a revocation. Not measured.
