"""Execution clients and connectors as processes that a test can kill and restart."""

import json
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import requests

from harness import (
    BUILD_DIRECTORY,
    INTEROP_DIRECTORY,
    TIMEOUT_SECONDS,
    find_free_address,
    wait_until,
)

BINARY = BUILD_DIRECTORY / "cassowary"
ETHEREUMJS = INTEROP_DIRECTORY / "ethereumjs.js"
JWT_SECRET = "5a" * 32


class Process:
    """Its output goes to `log_path`, over all of its starts."""

    def __init__(self, arguments: Sequence[str | Path], log_path: Path) -> None:
        self.arguments, self.log_path = arguments, log_path
        self.start()

    def start(self) -> None:
        with self.log_path.open("ab") as log:
            self.handle = subprocess.Popen(self.arguments, stdout=log, stderr=log)

    def kill(self) -> None:
        assert self.handle.poll() is None, f"{self.log_path}: {self.log_path.read_text()[-2000:]}"
        self.handle.kill()
        self.handle.wait()

    def read_events(self, message: str) -> list[Any]:
        """Returns the JSON log lines with `message`."""
        lines = self.log_path.read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if f'"message":"{message}"' in line]


@contextmanager
def run_logged(arguments: Sequence[str | Path], log_path: Path) -> Iterator[Process]:
    process = Process(arguments, log_path)
    try:
        yield process
    finally:
        # The children of a shell's background job ignore SIGINT.
        process.handle.terminate()
        try:
            process.handle.wait(TIMEOUT_SECONDS)
        finally:
            process.handle.kill()


class Client:
    """EthereumJS, or the program `ethrex`, on loopback and without peers."""

    def __init__(
        self,
        directory: Path,
        name: str,
        ethrex: Path | None = None,
        data_directory: Path | None = None,
    ) -> None:
        """Without a `data_directory`, ethrex has its database in memory."""
        self.name, self.is_in_memory = name, ethrex is not None and data_directory is None
        self.data_directory = data_directory or directory / f"{name}-client"
        genesis_path, secret_path = directory / "execution-genesis.json", directory / "jwt.hex"
        addresses = [find_free_address(socket.SOCK_STREAM) for _ in range(2)]
        self.rpc_url, self.engine_url = (f"http://{address}" for address in addresses)
        rpc_port, engine_port = (address.split(":")[1] for address in addresses)
        self.arguments: list[str | Path] = [
            *["node", str(ETHEREUMJS), f"--gethGenesis={genesis_path}"],
            *[f"--dataDir={self.data_directory}", f"--jwtSecret={secret_path}"],
            *["--sync=none", "--discDns=false", "--discV4=false", "--isSingleNode"],
            *["--rpc", "--rpcAddr=127.0.0.1", f"--rpcPort={rpc_port}", "--no-logFile"],
            *["--rpcEngine", "--rpcEngineAddr=127.0.0.1", f"--rpcEnginePort={engine_port}"],
        ]
        if ethrex:
            self.arguments = [ethrex, genesis_path, secret_path, *addresses]
            self.arguments += [data_directory] if data_directory else []

    def call_method(self, method: str, *parameters: str | bool) -> Any:  # noqa: ANN401
        """Returns `None` after an error."""
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        response = requests.post(self.rpc_url, json=request, timeout=TIMEOUT_SECONDS)
        return response.json().get("result")

    def get_block(self, block_id: int | str) -> Any:  # noqa: ANN401
        tag = hex(block_id) if isinstance(block_id, int) else block_id
        return self.call_method("eth_getBlockByNumber", tag, False)

    def get_number(self, tag: str = "latest") -> int:
        block = self.get_block(tag)
        return int(block["number"], 16) if block else 0

    def wait_for_number(self, number: int, tag: str = "latest") -> None:
        wait_until(f"{tag} block {number} at {self.name}", lambda: self.get_number(tag) >= number)


def write_genesis(directory: Path, fork: str) -> None:
    """Writes the JWT secret, and execution-genesis.json with `fork` as its last."""
    genesis = json.loads((INTEROP_DIRECTORY / "execution-genesis.json").read_text())
    if fork == "cancun":
        del genesis["config"]["pragueTime"], genesis["config"]["blobSchedule"]["prague"]
    (directory / "execution-genesis.json").write_text(json.dumps(genesis))
    (directory / "jwt.hex").write_text(JWT_SECRET)
