# A page of job numbers without attributes was rebuilt or dropped

- **Found by** the author of the [earlier fix](wraps_drop_or_rebuild_orders.md), which had left it.
- **Symptom.** After a plan from 0 to 9,999, its resent first page was built again. With another modulus, the next cycle was ignored, and only `repeated_count` said so.
- **Two inputs that are equal.** `J0000,0` to `J0999,999` is (a) the first page again, or (b) the next cycle. So is a page whose few attributes are the former ones.
- **Cause.** Without evidence from the attributes, the source guessed by its highest sequence.
- **Fix.** Such a request gets 409, which names both values of `sequence_cycle`. That replaces the test for a nearby usual limit. A request that leads from the limit to the low values,
  or that continues a cycle which has begun, has one reading and needs no field.
- **Tests.** `RepetitionCheckTest.PlanThatEndsAtALimitIsResentInSeveralRequests`, `RequestAcrossTheLimitNeedsNoAttributes`, `AnyModulusTest` and `test_ambiguous_job_numbers_need_their_cycle`.
  Three of their assertions expected the guess, and now expect the refusal.
- **Cost.** An MES that sends no attributes, or single orders, must state the cycle. So must one that resends the oldest page of a long plan alone.
  The case `high_sequence_drops_next_cycle` begins its second cycle with such a page, so its setup now gets 409. `SequenceKeepsWrappingAfterANearbyHigherValue` has its check.
- **No rule passes that script without a guess.** Its second request, `J0000,0` to `J0999,999` without attributes after a built plan that ends at 9,999, must be built. An MES that resends its first page sends the same bytes after the same history, and none of those may be built.
  The time since the plan does not decide either, since a restarted MES resends at any time. Only the variants of `resent_plan_page_is_built_again` tell that script's request apart, so building such a page would pass both scripts, and silently build 1,000 orders again for an MES without attributes.
