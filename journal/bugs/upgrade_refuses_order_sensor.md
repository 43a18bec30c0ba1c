# A stored sensor named `SOURCE:order` prevented the upgrade

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** No node started on the disks of af517d9.
- **Cause:** The later parameter `order` reserved the name, also in stored plants.
- **Fix:** A declared sensor keeps the name, and the parameter is then `SOURCE:order:parameter`, so exports
  and `verify` tell them apart.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_sensor_may_have_the_name_of_the_order_parameter`. It
  fails on 37eeff9.
- **Cost:** None.
