"""Detects a server that keeps only a tag's last value, although it reports more.

Such a queue has no overflow bit, and looks like that of a tag that changes rarely.
So the subscription also has the server's clock, whose values are periodic.
"""

from typing import Optional

from asyncua import ua

_SAMPLING_NANOSECONDS = 10**9


def create_probe_item(
    client_handle: int, queue_size: int
) -> ua.MonitoredItemCreateRequest:
    node = ua.NodeId(ua.ObjectIds.Server_ServerStatus_CurrentTime)
    return ua.MonitoredItemCreateRequest(
        ua.ReadValueId(node, ua.AttributeIds.Value),
        ua.MonitoringMode.Reporting,
        ua.MonitoringParameters(
            ClientHandle=client_handle,
            SamplingInterval=_SAMPLING_NANOSECONDS / 1e6,
            QueueSize=queue_size,
            DiscardOldest=True,
        ),
    )


class QueueProbe:
    def __init__(self, last_time: Optional[int] = None) -> None:
        #: Of the clock's last value.
        self.last_time = last_time
        # A server may update its clock more rarely than it samples it.
        self._interval = _SAMPLING_NANOSECONDS

    def record_values(self, times: list[int], has_backlog: bool) -> bool:
        """Returns whether the server has dropped all of a backlog but `times`."""
        if not times:
            return False
        interval = times[0] - (self.last_time or times[0])
        self.last_time = times[-1]
        if not has_backlog:
            self._interval = max(interval, _SAMPLING_NANOSECONDS)
        return len(times) == 1 and interval > 1.5 * self._interval
