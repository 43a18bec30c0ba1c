# The MQTT bridge was silent after a pause

- **No defect found.** Seen twice by independent model-run tests, and in none of about 300 repeats. After SIGSTOP, 14 s and SIGCONT, the source did not become `current` within 85 s. Neither run recorded the exit status of the bridge.
- **Evidence.** Both logs end with `subscribed at`. They lack the line of counts that the main loop prints every minute, so the process had ended or was blocked. The kernel log has no crash of it.
- **Probable cause.** On the test host, each stopped process of a background job gets SIGHUP when the shell command that started the job returns. Running processes get none, and a stopped `sleep` ends in the same way.
  SIGHUP ends the bridge without a message, and the script does not check that the bridge is running.
- **Reproduction.** Start the script in the background, and let the shell command return during the pause. The bridge ends with signal 1, and the script's log is identical to the two logs. That the two runs were started in this way is an inference.
- **Ruled out.**
  - A lost marker, a flag that stays set, or a timer that is not rearmed: the main loop would still print its counts.
  - A disconnect by the broker, which is logged, and SIGPIPE, which libmosquitto ignores.
- **Did not reproduce it.** A preloaded library acted at randomly chosen calls of `clock_gettime`, with Sparkplug traffic:
  - 50 bridges stopped themselves for 14 s, in a foreground job. Each resumed from three pauses and reached a fourth.
  - The monotonic clocks of 8 bridges jumped by 14 s, over 2,000 times in all, and each main loop kept running.
- **Fix and test.** None. A script that pauses a process should report that process's exit status when it times out.
