# The Python writer's hedged request could go to the same node

- **Found by** `test_standby_gets_the_request_of_a_paused_primary`, once on an overloaded machine.
- **Symptom.** With a paused primary, the standby got no request until the third branch, or a timeout.
- **Cause.** Each branch chose its node on its own thread. If the first thread had not started after 25 ms, there was no node to avoid, and both chose the primary.
- **Fix.** The caller chooses a branch's first node before it starts the thread.
- **Test.** That test with `thread_delay=0.2`.
- **Cost.** None.
