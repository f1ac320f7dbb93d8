"""Builders publish their own bytes, and nodes join from an exported checkpoint."""

import random
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import (
    BUILD_DIRECTORY,
    INTEROP_DIRECTORY,
    TIMEOUT_SECONDS,
    Node,
    find_free_address,
    run_process,
    wait_until,
)

BINARY = BUILD_DIRECTORY / "cassowary"


def run_command(*arguments: str | Path, stdin: str = "") -> str:
    return subprocess.check_output(arguments, input=stdin, text=True, timeout=TIMEOUT_SECONDS)


@contextmanager
def run_node(directory: Path, name: str, *options: str | Path) -> Iterator[Node]:
    api_address = find_free_address(socket.SOCK_STREAM)
    paths = [f"--data-dir={directory / name}", f"--keys-dir={directory / 'keys' / name}"]
    network = f"--network={directory / 'network.toml'}"
    with run_process([BINARY, "node", network, *paths, "--api", api_address, *options]):
        node = Node(f"http://{api_address}")
        wait_until(name, lambda: node.get_data("/cassowary/v1/status")["synced"])
        yield node


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("building") / "network"


@pytest.fixture(scope="module")
def node(directory: Path) -> Iterator[Node]:
    address = find_free_address(socket.SOCK_DGRAM)
    options = [
        "--signatures=bls",
        "--nodes=1",
        "--builders=2",
        "--slot-ms=500",
        "--genesis-delay=3",
    ]
    run_command(BINARY, "genesis", "--output-dir", directory, "--boot-node", address, *options)
    with run_node(directory, "node-0", "--listen", address) as node:
        yield node


def list_builder_options(directory: Path, node: Node, index: int) -> list[str]:
    key_path = directory / f"keys/builder-{index}.json"
    return [f"--api={node.api_url}", f"--network={directory / 'network.toml'}", f"--key={key_path}"]


def read_content(node: Node, slot: int | str) -> bytes:
    envelope = node.get_data(f"/eth/v1/beacon/execution_payload_envelopes/{slot}")
    return bytes.fromhex(envelope["message"]["payload"]["transactions"][2:])


@pytest.mark.parametrize(("length", "flags"), [(150_001, []), (0, []), (70_001, ["--plain"])])
def test_python_builder_reveals_its_file(
    directory: Path, node: Node, length: int, flags: list[str]
) -> None:
    path = directory / "content"
    path.write_bytes(random.Random(length).randbytes(length))
    options = [*list_builder_options(directory, node, 0), *flags]
    output = run_command(sys.executable, INTEROP_DIRECTORY / "builder.py", path, *options)
    assert read_content(node, int(output.split("=")[-1])) == path.read_bytes()


def test_piped_payloads_are_finalized_once_each_and_in_order(directory: Path, node: Node) -> None:
    lines = [f"line {index // 2}" for index in range(10)]
    options = [*list_builder_options(directory, node, 1), "--payloads=-", "--framing=lines"]
    run_command(BINARY, "builder", *options, stdin="\n".join(lines))
    end_slot = int(node.get_data("/eth/v1/beacon/headers/finalized")["header"]["message"]["slot"])
    records = [node.get_data(f"/cassowary/v1/history/{slot}") for slot in range(end_slot)]
    bids = [record["block"]["bid"] for record in records if record.get("payload_included")]
    slots = [bid["slot"] for bid in bids if bid["builder_index"] == "1"]
    assert [read_content(node, slot).decode() for slot in slots] == lines


def test_node_joins_from_a_url_or_a_file_but_not_against_the_operators_root(
    directory: Path, node: Node
) -> None:
    wait_until("finality", lambda: int(node.get_data("/cassowary/v1/status")["finalized"]["epoch"]))
    path = directory / "checkpoint.ssz"
    output = run_command(BINARY, "checkpoint", "export", "--api", node.api_url, "--output", path)
    from_file = f"--checkpoint-file={path}"
    cases = [
        [f"--checkpoint-url={node.api_url}"],
        [from_file],
        [from_file, f"--checkpoint={output.strip()}"],
    ]
    for index, options in enumerate(cases):
        with run_node(directory, f"joiner-{index}", "--no-listen", *options) as joiner:
            assert joiner.get_block_root(0) == node.get_block_root(0)

    paths = [f"--{name}-dir={directory / name}-refused" for name in ("data", "keys")]
    other_checkpoint = f"--checkpoint=0x{'11' * 32}:{output.split(':')[1].strip()}"
    options = [*paths, "--no-listen", "--api=127.0.0.1:0", from_file, other_checkpoint]
    command = [str(BINARY), "node", f"--network={directory / 'network.toml'}", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1
    assert f"cannot use the checkpoint from {path}" in result.stderr
