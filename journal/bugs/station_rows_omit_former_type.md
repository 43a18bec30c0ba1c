# A station's row of KPIs omitted the time before an edit made it a station

- **Found by** two independent model-run tests. `GET /v1/kpis/stations` gave 6,000 jobs an hour for 18,000.
- **Cause.** Each sample had the objects that were stations in its own revision. The counters of a former conveyor were taken as 0, but its time counted.
- **Fix.** The query names the stations at the end of the interval, in a bitmap, and samples them whatever their type.
- **Cost.** One bit for each object in each query.
- **Test.** `test_station_row_covers_the_former_type`.
