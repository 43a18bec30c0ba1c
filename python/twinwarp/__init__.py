"""Client for the twinwarp digital twin: readings, queries and scenarios."""

from twinwarp.client import Client
from twinwarp.errors import ApiError, RefusedError, TwinwarpError, UnavailableError
from twinwarp.model import Reading, Refusal, parse_time
from twinwarp.writer import Writer

__all__ = [
    "ApiError",
    "Client",
    "Reading",
    "Refusal",
    "RefusedError",
    "TwinwarpError",
    "UnavailableError",
    "Writer",
    "parse_time",
]
