# A broker that assigns client IDs lost the bridge's queued messages

- **Cause.** With Mosquitto's `use_username_as_clientid`, both connections of the bridge have one session. The second one began with a clean start, which deleted it.
- **Fix.** The second connection first resumes its session. If one exists, it stays until the first connection shows whether the broker has merged the two.
  The probe of overlapping filters needs a clean start, so such a start takes its result from the state file.
- **Test.** `test_restart_keeps_the_session_of_a_single_client_id`, an expected failure before.
- **Cost.** One more connection at each start; not measured.
