"""A connection to an OPC UA server that resumes its session."""

import asyncio
import contextlib
import math
import time
from typing import Awaitable, TypeVar

import asyncua
from asyncua import ua
from asyncua.client.client import _first_cert_from_chain

_Result = TypeVar("_Result")
_POLL_INTERVAL_SECONDS = 0.25


class ServerClient(asyncua.Client):
    """Has none of the library's background tasks but the channel's renewal.

    Its supervisor would end a connection that a large message occupies for 1 s,
    and its publish loop would acknowledge each notification on arrival.
    """

    session_timeout: float
    _receive_time = 0.0

    async def open_session(self) -> bool:
        """Returns whether it has resumed the saved session, and not created one."""
        self.uaclient.session.ensure_publish_loop = lambda: None
        await self.connect_sessionless()
        protocol = self.uaclient.protocol
        process_data = protocol.data_received

        def receive_data(data: bytes) -> None:
            process_data(data)
            self._receive_time = time.monotonic()

        protocol.data_received = receive_data
        is_resumed = await self._resume_session()
        if not is_resumed:
            await self._create_and_activate_session()
        self._save_session_state()
        self._start_renew_loop()
        return is_resumed

    async def fetch_publish_response(
        self, acknowledgements: list[ua.SubscriptionAcknowledgement], timeout: float
    ) -> ua.PublishResponse:
        """`timeout` limits each silence, and not the whole transfer."""
        request = self.uaclient.session.publish(acknowledgements)
        response = await self._wait_while_receiving(request, timeout)
        response.ResponseHeader.ServiceResult.check()
        return response

    async def fetch_message(
        self, subscription_id: int, sequence_number: int, timeout: float
    ) -> ua.NotificationMessage:
        """Calls Republish. The message is empty if the server cannot deliver it."""
        request = ua.RepublishRequest()
        request.Parameters.SubscriptionId = subscription_id
        request.Parameters.RetransmitSequenceNumber = sequence_number
        with contextlib.suppress(
            ua.uaerrors.BadMessageNotAvailable, ua.uaerrors.BadResponseTooLarge
        ):
            data = await self._wait_while_receiving(
                self.uaclient._send_request(request, timeout=0), timeout
            )
            # The library raises many types for a message that it cannot decode.
            with contextlib.suppress(Exception):
                decode = ua.ua_binary.struct_from_binary
                return decode(ua.RepublishResponse, data).NotificationMessage
        return ua.NotificationMessage()

    def server_policy(self, token_type: ua.UserTokenType) -> ua.UserTokenPolicy:
        # Without a policy, the library would send a password in plain text.
        if token_type == ua.UserTokenType.UserName and not any(
            policy.TokenType == token_type for policy in self._policy_ids
        ):
            raise ua.UaError("the server's endpoint has no login for --user")
        return super().server_policy(token_type)

    async def _resume_session(self) -> bool:
        """After a connection error, the session stays saved for the next attempt."""
        if not self.session_state_path.exists():
            return False
        # The library learns these two only when it creates a session.
        policy = self.security_policy
        endpoint = self.find_endpoint(
            await self.get_endpoints(), policy.Mode, policy.URI
        )
        self._policy_ids = endpoint.UserIdentityTokens
        trusted_certificate = policy.peer_certificate
        if endpoint.ServerCertificate and not trusted_certificate:
            policy.peer_certificate = _first_cert_from_chain(endpoint.ServerCertificate)
        # Only the server knows whether the session has expired.
        timeout, self.session_timeout = self.session_timeout, math.inf
        is_loaded = self._try_load_persisted_session()
        self.session_timeout = timeout
        if is_loaded:
            with contextlib.suppress(ua.UaStatusCodeError):
                await self._activate_with_credentials()
                return True
            # Servers have few sessions. The subscription stays, for a transfer.
            with contextlib.suppress(ua.UaStatusCodeError):
                await self.uaclient._send_request(
                    ua.CloseSessionRequest(DeleteSubscriptions=False)
                )
        self._clear_persisted_session()
        self.uaclient.session.reset_authentication_token()
        self._server_nonce = None
        policy.peer_certificate = trusted_certificate
        return False

    async def create_session(self) -> ua.CreateSessionResult:
        result = await super().create_session()
        # The response to its activation may be lost.
        self._save_session_state()
        return result

    async def _wait_while_receiving(
        self, request: Awaitable[_Result], timeout: float
    ) -> _Result:
        task = asyncio.ensure_future(request)
        self._receive_time = time.monotonic()
        while not (await asyncio.wait([task], timeout=_POLL_INTERVAL_SECONDS))[0]:
            if time.monotonic() > self._receive_time + timeout and not task.done():
                task.cancel()
                raise TimeoutError(f"the server is silent for timeout={timeout:.1f}s")
        return task.result()
