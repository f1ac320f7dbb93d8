"""Runs keys.test.ts against a node of its own, because it deletes a key and submits an exit."""

import os
import socket
import subprocess
from pathlib import Path

from harness import (
    BUILD_DIRECTORY,
    INTEROP_DIRECTORY,
    TIMEOUT_SECONDS,
    Node,
    find_free_address,
    run_process,
    wait_until,
)


def test_outside_keystores_and_clients(tmp_path: Path) -> None:
    binary, directory = BUILD_DIRECTORY / "cassowary", tmp_path / "network"
    genesis_options = ["--signatures=bls", "--nodes=1", "--slot-ms=250", "--genesis-delay=2"]
    subprocess.run([binary, "genesis", f"--output-dir={directory}", *genesis_options], check=True)
    api_address, keymanager_address = (find_free_address(socket.SOCK_STREAM) for _ in range(2))
    node_options = [
        f"--network={directory}/network.toml",
        f"--data-dir={tmp_path}/data",
        f"--keys-dir={directory}/keys/node-0",
        "--listen=127.0.0.1:0",
        f"--api={api_address}",
        f"--keymanager-api={keymanager_address}",
    ]
    environment = os.environ | {
        "CASSOWARY_BINARY": str(binary),
        "CASSOWARY_DIRECTORY": str(directory),
        "CASSOWARY_API_URL": f"http://{api_address}",
        "CASSOWARY_KEYMANAGER_URL": f"http://{keymanager_address}",
    }
    with run_process([binary, "node", *node_options]):
        node = Node(f"http://{api_address}")
        wait_until("a head", lambda: node.get_data("/cassowary/v1/status")["head"])
        command = ["npm", "run", "test:keys"]
        subprocess.run(
            command, cwd=INTEROP_DIRECTORY, env=environment, check=True, timeout=TIMEOUT_SECONDS
        )
