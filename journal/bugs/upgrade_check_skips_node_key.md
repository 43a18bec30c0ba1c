# `cluster upgrade` stopped all nodes whose key did not match

- **Found by:** an independent model-run test.
- **Symptom:** The machines had renewed certificates and their former keys. All checks passed, and all five nodes
  exited after the switch.
- **Cause:** `--check` read only the expiry times.
- **Fix:** It runs the check of `credentials create`: the key must match, and the certificate must be from `ca.pem`
  and for the node's host.
- **Test:** `ProgramCheckTest.RefusesTlsFilesWithWhichTheNodeCannotRun`.
- **Cost:** None.
