# Two devices that differed in `host` fed one sensor without a warning

- **Found by** an independent model-run test.
- **Symptom.** Two agents wrote to different nodes, and a running station was down half of the time.
- **Cause.** Each node compared only the tags of its own requests.
- **Fix.** A series claim has the context tags of its first line, and each node compares its own first line with them. A claim of an earlier release gets them from the next one.
- **Why no refusal.** Two redundant agents that read one device send the same lines as two that read two devices, and `host` is documented as context. The warning names the tag that decides, `device`.
- **Test.** `test_node_warns_of_the_host_that_another_node_has_seen`.
- **Cost.** Those tags in each claim. After an agent has moved, each node warns once after its start, until `host` is in `ignore_fields`.
- **Limit.** Two first claims within one round trip can each get their own context back. Lines that need no claim, as with a tag map's full tags, are not compared.
