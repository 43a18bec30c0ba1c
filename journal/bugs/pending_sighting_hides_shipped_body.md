# A shipped body has no trace while a repeated read of its ID waits

- **Found by** an independent model-run test. 436a7b59 has it too.
- **Symptom.** A sink's reader sighted a body, and an earlier reader sighted its ID again 30 ms later. For the next seconds of history, `GET /v1/parts/ID` gave 404, in 20 of 20 lines. Earlier and later times gave 200.
- **Cause,** from the code. The ID's home erases the departure when it reserves the ID for a sighting. Until a part gets the ID, the state has neither a location nor a departure.
- **Not fixed,** and not tried. The tracer would have to look before the reservation. It has no test.
