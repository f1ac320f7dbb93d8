"""A running network upgrades to chain version 3, and one of its nodes gets the schedule late."""

import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

import pytest
import requests
from py_arkworks_bls12381 import G1Point

from builder import Builder
from harness import (
    BUILD_DIRECTORY,
    SLOTS_PER_EPOCH,
    SLOTS_PER_PERIOD,
    Node,
    find_free_address,
    run_process,
    wait_until,
)

BINARY = BUILD_DIRECTORY / "cassowary"
SLOT_MS = 500
#: The slots from the start of the nodes to the upgrade.
LEAD_SLOT_COUNT = 48
NODE_COUNT = 4
LATE_INDEX = NODE_COUNT - 1
UPGRADE_SLOT = SLOTS_PER_PERIOD
BID_VALUE = 1_500_000


@dataclass
class UpgradingNetwork:
    directory: Path
    boot_address: str
    nodes: dict[int, Node] = field(default_factory=dict)
    processes: dict[int, ExitStack] = field(default_factory=dict)

    def start_node(self, index: int, network_directory: Path) -> Node:
        self.processes.setdefault(index, ExitStack()).close()
        api_address = find_free_address(socket.SOCK_STREAM)
        options = [
            f"--network={network_directory / 'network.toml'}",
            f"--data-dir={self.directory / f'data-{index}'}",
            f"--keys-dir={self.directory / f'keys/node-{index}'}",
            f"--listen={find_free_address(socket.SOCK_DGRAM) if index else self.boot_address}",
            f"--api={api_address}",
        ]
        self.processes[index].enter_context(run_process([BINARY, "node", *options]))
        self.nodes[index] = Node(f"http://{api_address}")
        return self.nodes[index]

    def create_builder(self, index: int) -> Builder:
        key_path = self.directory / f"keys/builder-{index}.json"
        return Builder(self.nodes[0].api_url, self.directory / "network.toml", key_path)

    def get_builder_balance(self, index: int) -> int:
        builder = self.create_builder(index)
        key = f"0x{bytes((G1Point() * builder.secret_key).to_compressed_bytes()).hex()}"
        slot = int(builder.get_elapsed_slots()) + 1
        terms = self.nodes[0].get_data(f"/cassowary/v1/builder/terms/{slot}", public_key=key)
        return int(terms["builder"]["max_bid_value"])


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[UpgradingNetwork]:
    directory = tmp_path_factory.mktemp("upgrade") / "network"
    network = UpgradingNetwork(directory, find_free_address(socket.SOCK_DGRAM))
    genesis_time = int(time.time() - (UPGRADE_SLOT - LEAD_SLOT_COUNT) * SLOT_MS / 1000)
    genesis_options = [
        f"--output-dir={directory}",
        f"--boot-node={network.boot_address}",
        f"--genesis-time={genesis_time}",
        f"--slot-ms={SLOT_MS}",
        f"--nodes={NODE_COUNT}",
        *["--chain-version=1", "--signatures=bls", "--validators=512", "--builders=2"],
    ]
    subprocess.run([BINARY, "genesis", *genesis_options], check=True)
    late_directory = directory.with_name("late")
    shutil.copytree(directory, late_directory, ignore=shutil.ignore_patterns("keys"))
    network_option = f"--network={directory / 'network.toml'}"
    epoch_option = f"--epoch={UPGRADE_SLOT // SLOTS_PER_EPOCH}"
    subprocess.run([BINARY, "upgrade", "schedule", network_option, epoch_option], check=True)
    try:
        for index in range(NODE_COUNT):
            # The network starts long after its genesis.
            keys_option = f"--keys-dir={directory / f'keys/node-{index}'}"
            subprocess.run([BINARY, "keys", "accept-copy", network_option, keys_option], check=True)
            network.start_node(index, late_directory if index == LATE_INDEX else directory)
        wait_until("a head", lambda: get_head_slot(network.nodes[0]))
        yield network
    finally:
        for process in network.processes.values():
            process.close()


def get_head_slot(node: Node) -> int:
    head = node.get_data("/cassowary/v1/status")["head"]
    return int(head["slot"]) if head else 0


def publish_content(builder: Builder, content: bytes, value: int) -> int:
    """Bids until the payload is revealed, and returns its slot."""

    def offer_next_slot() -> int | None:
        slot = int(builder.get_elapsed_slots() + 1 / 3) + 1
        with suppress(requests.RequestException):
            return slot if builder.offer_content(slot, content, value, is_sealed=True) else None
        return None

    return wait_until("a winning bid", offer_next_slot)


def list_bid_values(node: Node, builder_index: int) -> list[int]:
    """Returns the values of the builder's bids in the head's chain since the upgrade."""
    values: list[int] = []
    block = node.get_data("/eth/v2/beacon/blocks/head")["message"]
    while int(block["slot"]) >= UPGRADE_SLOT:
        bid = block["body"]["signed_execution_payload_bid"]["message"]
        values += [int(bid["value"])] * (int(bid["builder_index"]) == builder_index)
        block = node.get_data(f"/eth/v2/beacon/blocks/{block['parent_root']}")["message"]
    return values


def test_python_builder_publishes_on_both_sides_and_pays_after_the_upgrade(
    network: UpgradingNetwork,
) -> None:
    node, builder = network.nodes[0], network.create_builder(0)
    slots = [publish_content(builder, b"before", BID_VALUE)]
    wait_until("the upgrade", lambda: get_head_slot(node) >= UPGRADE_SLOT)
    balance = network.get_builder_balance(0)
    slots.append(publish_content(builder, b"after", BID_VALUE))
    assert slots[0] < UPGRADE_SLOT < slots[1]
    for slot, content in zip(slots, [b"before", b"after"], strict=True):
        envelope = node.get_data(f"/eth/v1/beacon/execution_payload_envelopes/{slot}")
        assert envelope["message"]["payload"]["transactions"] == f"0x{content.hex()}"
    assert balance - network.get_builder_balance(0) == sum(list_bid_values(node, 0)) >= BID_VALUE


def test_late_node_withholds_its_head_and_continues_with_the_schedule(
    network: UpgradingNetwork,
) -> None:
    def get_wait_reason() -> str | None:
        status = network.nodes[LATE_INDEX].get_data("/cassowary/v1/status")
        return None if status["head"] else str(status["readiness"]["wait_reason"])

    wait_until("other_rules", lambda: get_wait_reason() == "other_rules")
    slot = get_head_slot(network.nodes[0])
    late_node = network.start_node(LATE_INDEX, network.directory)
    wait_until("the late node's head", lambda: get_head_slot(late_node) > slot)
    assert late_node.get_block_root(slot) == network.nodes[0].get_block_root(slot)
    assert late_node.get_data("/cassowary/v1/rules")["version"] == "3"
    assert not any(node.get_data("/cassowary/v1/peers")["bans"] for node in network.nodes.values())


def test_builder_cannot_spend_its_balance_twice(network: UpgradingNetwork) -> None:
    node, builder = network.nodes[0], network.create_builder(1)
    wait_until("the upgrade", lambda: get_head_slot(node) >= UPGRADE_SLOT)
    balance = network.get_builder_balance(1)

    def publish_twice() -> None:
        # If the winning block comes too late for its reveal, the first call already bids again.
        publish_content(builder, b"first", balance)
        publish_content(builder, b"second", balance)

    with pytest.raises(ValueError, match="the bid is not covered"):
        publish_twice()
    slot = get_head_slot(node)
    wait_until("a later block", lambda: get_head_slot(node) > slot + 2)
    assert (list_bid_values(node, 1), network.get_builder_balance(1)) == ([balance], 0)
