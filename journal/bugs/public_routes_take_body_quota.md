# Clients without a token blocked ingest

**Found by.** The model-run stress test. 192 unfinished bodies of `GET /healthz` made ingest answer 503.

**Cause.** All routes shared the quotas for bodies, the 2,048 connections, and two worker threads.

**Fix.** Public routes, ingest and the others each have their own quotas, and the body of a GET is discarded as it
arrives. At the limit of connections, a request displaces a connection of a lower class. Readings have their own threads.

**Test.** `test_unfinished_bodies_of_other_routes_leave_ingest_its_quota` and `test_ingest_displaces_the_oldest_idle_connection`.

**Cost.** Two more threads. Bodies can take 288 MiB instead of 112, which count against `memory_budget`. A displaced
connection may have a query in progress.
