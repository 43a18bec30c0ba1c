# A coordinator on slow links and a paused voter delay commit by about 12 s (open)

- **Found by** the fault simulator, and repeated on five processes with 200 ms of delay each way.
- **Cause.** The slow coordinator needs over 4 s for its first recovery and 2 s to be found slow. It then runs the recovery that
  relieves it, and resigns 3 s later.
- **Failed attempt.** It resigned as soon as it was found slow, if its activation had been slow too. The highest sampled lag was 10.4 and
  11.4 s, against 10.8 s, because its successor must find it slow again. The lag fell below 4 s after 14 s, when it had still been 8 s.
- **Not tried.** Resigning during a slow election, and passing the relief to the successor.
