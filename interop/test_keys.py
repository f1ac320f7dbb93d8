"""Keystores and key management against outside tools."""

import json
import os
import socket
import subprocess
from pathlib import Path

import pytest
from ethstaker_deposit.key_handling.keystore import Keystore, Pbkdf2Keystore, ScryptKeystore

from harness import (
    BUILD_DIRECTORY,
    INTEROP_DIRECTORY,
    TIMEOUT_SECONDS,
    Node,
    find_free_address,
    run_process,
    wait_until,
)


@pytest.mark.parametrize("keystore_class", [ScryptKeystore, Pbkdf2Keystore])
def test_keystores_of_ethstaker_deposit(tmp_path: Path, keystore_class: type[Keystore]) -> None:
    """Uses the classes behind its command, which cannot start: PyPI's package lacks its texts."""

    def run_command(*arguments: str) -> None:
        subprocess.run([BUILD_DIRECTORY / "cassowary", *arguments], cwd=tmp_path, check=True)

    # Its NFKD form differs, and it has a control character.
    password, secret_key = "\U0001d52d\u00e4ssword\x7f \U0001f511", bytes(range(32))
    keystore = keystore_class.encrypt(
        secret=secret_key, password=password, path="m/12381/3600/0/0/0"
    )
    keystore.save(str(tmp_path / "keystore.json"))
    (tmp_path / "password").write_text(f"{password}\n", encoding="utf-8")
    run_command("genesis", "--output-dir=net", "--signatures=bls", "--nodes=1")
    options = ["--network=net/network.toml", "--keys-dir=keys", "--password-file=password"]
    run_command("keys", "import", *options, "--keystores=keystore.json")
    (entry,) = json.loads((tmp_path / "keys/validator_keys.json").read_text())["validators"]
    assert entry["secret_key"] == f"0x{secret_key.hex()}"

    run_command("keys", "export", *options, "--keystores=exported")
    fields = json.loads((tmp_path / f"exported/keystore-0x{keystore.pubkey}.json").read_text())
    # EIP-2335 prescribes an empty path if none is known, which the tool's schema refuses.
    assert fields["path"] == ""
    exported = Keystore.from_json(fields | {"path": keystore.path})
    assert (exported.pubkey, exported.decrypt(password)) == (keystore.pubkey, secret_key)


def test_outside_keystores_and_clients(tmp_path: Path) -> None:
    """keys.test.ts has a node of its own, because it deletes a key and submits an exit."""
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
