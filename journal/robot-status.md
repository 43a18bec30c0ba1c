# The status of a robot

## The problem

A robot with a `station` was `working` unless it had failed. In `examples/car-plant.json`, 411 of 704
objects are such robots, so an area that stood still was 70% green on the map.

## Options

A query renders one object's state, and history lists the changes of one object. So the status has to
be in the robot's state, or every read needs the station too. The figures are from `twinwarp simulate`,
three alternating runs on a busy machine; the output is the same in all.

| Design | Car plant, 200 h: events | Seconds | Generated, 6,000 objects, 8 h: events |
|---|---|---|---|
| Before | 9.25 million | 1.25-1.35 | 8.75 million |
| An event to each robot at each change of the station (511462c) | 21.19 million | 2.83-3.12 | 8.84 million |
| Events in the live twin; a forecast derives the status when it is read | 9.25 million | 1.31-1.39 | 8.75 million |

The first design looked free, because the generated plant has one robot for 40 objects. The car plant
showed that what-ifs would pay 2.3 times for statuses that they never report. The live twin has a few
events a minute for each station, so it keeps the events, and with them exact history. A forecast has only two
reads of statuses, the map and one object, and both have whole LPs. A station with a robot in another LP or area
still sends events.

Not built: telling robots only about waits longer than a cycle. It needs a timer event for each job, and
robots would disagree with their stations in between.

## Details

- A robot's time to failure still elapses while its station waits. Counting only working time would
  have changed the output of every plant with robots.
- A robot at a station that is down is `starved`, so that a list of objects that are down names the cause alone.
- The deadlock search took every blocked object to hold a part, and crashed on the first blocked robot. It now
  looks at the job's stage.
