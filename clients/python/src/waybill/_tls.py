"""TLS by Python's own module. gRPC's shows a client nothing of the server's certificate, so it could check neither role nor serial."""

import asyncio
import contextlib
import re
import socket
import ssl
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from waybill._errors import WaybillError, invalid, no_answer

_RECHECK_SECONDS, _PROBE_SECONDS = 1, 4
_CHUNK_BYTES = 1 << 18


def read_certs(certs_dir: Path) -> ssl.SSLContext:
    name = "client" if (certs_dir / "client.crt").exists() else "node"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # Any node may stand in for another, so a server is known by its role and not by its name.
    context.check_hostname, context.minimum_version = False, ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols(["h2"])
    try:
        context.load_verify_locations(certs_dir / "ca.crt")
        context.load_cert_chain(certs_dir / f"{name}.crt", certs_dir / f"{name}.key")
    except OSError as error:
        raise invalid(f"{certs_dir} needs ca.crt, client.crt and client.key: {error}") from error
    return context


def _authorities(certs_dir: Path) -> bytes:
    with contextlib.suppress(OSError):
        return (certs_dir / "ca.crt").read_bytes()
    return b""


def _check_server(certificate: dict[str, Any], certs_dir: Path) -> None:
    roles = [value for part in certificate["subject"] for name, value in part if name == "organizationalUnitName"]
    if roles != ["node"]:
        raise ConnectionError(f"the server's certificate has the role {roles}, and is not a node's")
    if time.time() > ssl.cert_time_to_seconds(certificate["notAfter"]):
        raise ConnectionError("the server's certificate has expired")
    with contextlib.suppress(FileNotFoundError):
        for word in (certs_dir / "revoked").read_bytes().replace(b":", b"").split():
            if re.fullmatch(b"[0-9a-fA-F]+", word) and int(word, 16) == int(certificate["serialNumber"], 16):
                raise ConnectionError("the server's certificate has been revoked")


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await source.read(_CHUNK_BYTES):
            sink.write(data)
            await sink.drain()


class Tunnel:
    """Carries gRPC's connections to one node. They come in by a Unix socket, in a directory that is closed to other users."""

    def __init__(self, address: str, certs_dir: Path, failed: Callable[[WaybillError], None]) -> None:
        self._address, self._certs_dir, self._failed = address, certs_dir, failed
        try:
            self._directory = tempfile.TemporaryDirectory(prefix="waybill-")
            listener = socket.create_server(path := f"{self._directory.name}/s", family=socket.AF_UNIX)
            self._loop, self._closed = asyncio.new_event_loop(), asyncio.Event()
        except OSError as error:
            raise no_answer(f"cannot make a socket in the temporary directory, which TLS needs: {error}") from error
        self.target = f"unix:{path}"
        threading.Thread(target=self._run, args=(listener,), name=f"waybill TLS {address}", daemon=True).start()

    def close(self) -> None:
        self._loop.call_soon_threadsafe(self._closed.set)

    def _run(self, listener: socket.socket) -> None:
        with self._directory, asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            server = runner.run(asyncio.start_unix_server(self._serve, sock=listener))
            runner.run(self._closed.wait())
            server.close()

    async def _serve(self, from_grpc: asyncio.StreamReader, to_grpc: asyncio.StreamWriter) -> None:
        # asyncio would log a handler that ends by being cancelled.
        with contextlib.closing(to_grpc), contextlib.suppress(asyncio.CancelledError):
            try:
                await self._carry(from_grpc, to_grpc)
            except WaybillError as error:
                self._failed(no_answer(error.message))  # The files are being replaced.
            except (OSError, ValueError) as error:
                self._failed(no_answer(f"{self._address}: {error}"))

    async def _connect(self, context: ssl.SSLContext) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        host, _, port = self._address.rpartition(":")
        return await asyncio.open_connection(host.strip("[]"), int(port), ssl=context)

    async def _still_trusted(self) -> bool:
        """Raises if the server is not, and gives False while the files cannot be used. Only a handshake makes `ssl` verify a chain."""
        try:
            context = read_certs(self._certs_dir)
        except WaybillError:
            return False
        _, probe = await asyncio.wait_for(self._connect(context), _PROBE_SECONDS)
        probe.transport.abort()
        return True

    async def _carry(self, from_grpc: asyncio.StreamReader, to_grpc: asyncio.StreamWriter) -> None:
        authorities = _authorities(self._certs_dir)
        from_node, to_node = await self._connect(read_certs(self._certs_dir))
        copies: list[asyncio.Task[None]] = []
        try:
            _check_server(certificate := to_node.get_extra_info("peercert"), self._certs_dir)
            copies = [asyncio.create_task(_copy(from_grpc, to_node)), asyncio.create_task(_copy(from_node, to_grpc))]
            while not any(copy.done() for copy in copies):
                await asyncio.wait(copies, timeout=_RECHECK_SECONDS, return_when=asyncio.FIRST_COMPLETED)
                _check_server(certificate, self._certs_dir)
                if (listed := _authorities(self._certs_dir)) != authorities and await self._still_trusted():
                    authorities = listed
        finally:
            for copy in copies:
                copy.cancel()
            to_node.transport.abort()
