# A correction took the identity of a stored reading

**Found by.** The model-run code review. With `resend_late` and sequences above 4278190080, `verify` failed.

**Cause.** A correction takes the sequence after an open resend, which a writer may have used. The tail ignored the
second reading of that identity, but the engine executed it.

**Fix.** A reading that follows a resend at its time closes it, also when a new epoch reads the tail, so no correction
is planned. A correction whose identity is stored reaches neither the tail nor the engine.

**Test.** `ResendTest.NoCorrectionTakesTheIdentityOfAHighSequence`.

**Cost.** One lookup for each correction; not measured.

**Rejected.** Reserving the high sequences would refuse documented input, and the replay of an export. So a writer's
`null` with the sequence 4294967295 still counts as a lost hold when resends are planned.
