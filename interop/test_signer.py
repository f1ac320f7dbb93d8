"""A signer with all the stake serves two nodes, and exports what its alerts and dashboard query."""

import re
import secrets
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import pytest
import requests

from harness import (
    BUILD_DIRECTORY,
    REPOSITORY,
    TIMEOUT_SECONDS,
    Node,
    assert_alert_count,
    find_free_address,
    run_process,
    wait_until,
)

ALERTS_PATH = REPOSITORY / "deploy/signer-alerts.yml"
DASHBOARD_PATH = REPOSITORY / "deploy/signer-dashboard.json"
BINARY = BUILD_DIRECTORY / "cassowary"


@dataclass(frozen=True)
class Setup:
    signer: Node
    nodes: list[Node]
    processes: list[subprocess.Popen[bytes]]


def get_head_slot(node: Node) -> int:
    head = node.get_data("/cassowary/v1/status")["head"]
    return int(head["slot"]) if head else 0


@pytest.fixture(scope="module")
def setup(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Setup]:
    directory = tmp_path_factory.mktemp("signer")
    peer_addresses = [find_free_address(socket.SOCK_DGRAM) for _ in range(2)]
    address, *api_addresses = [find_free_address(socket.SOCK_STREAM) for _ in range(4)]
    genesis = f"genesis --nodes 1 --slot-ms 500 --genesis-delay 3 --boot-node {peer_addresses[0]}"
    genesis += f" --signatures bls --output-dir {directory}"
    subprocess.run([BINARY, *genesis.split()], check=True)
    token = directory / "token"
    token.touch(0o600)
    token.write_text(secrets.token_hex(32))
    commands = [
        f"signer --keys-dir {directory}/keys/node-0 --listen {address} --token-file {token}"
    ]
    commands += [
        f"node --data-dir {directory}/data-{index} --keys-dir {directory}/keys-{index} "
        f"--listen {peer_address} --signer {address} --signer-token-file {token}"
        for index, peer_address in enumerate(peer_addresses)
    ]
    with ExitStack() as stack:
        network_flags = ["--network", str(directory / "network.toml")]
        processes = [
            stack.enter_context(run_process([BINARY, *it.split(), *network_flags, "--api", api]))
            for it, api in zip(commands, api_addresses, strict=True)
        ]
        signer, *nodes = [Node(f"http://{api}") for api in api_addresses]
        wait_until("blocks", lambda: all(get_head_slot(node) > 1 for node in nodes))
        yield Setup(signer, nodes, processes)


def test_alerts_and_dashboard_name_exported_metrics(setup: Setup) -> None:
    urls = [f"{it.api_url}/metrics" for it in [setup.signer, *setup.nodes]]
    text = "".join(requests.get(url, timeout=TIMEOUT_SECONDS).text for url in urls)
    names = set(re.findall(r"cassowary_\w+", ALERTS_PATH.read_text() + DASHBOARD_PATH.read_text()))
    assert names - set(re.findall(r"cassowary_\w+", text)) == set()


def test_chain_continues_after_the_loss_of_a_node(setup: Setup) -> None:
    setup.processes[1].kill()
    slot = get_head_slot(setup.nodes[1])
    wait_until("new blocks", lambda: get_head_slot(setup.nodes[1]) > slot + 4)
    status = setup.signer.get_data("/cassowary/v1/status")
    assert [node["current"] for node in status["nodes"]] == [True]
    assert status["validators"]["not_signing_count"] == "0"


def test_each_alert_fires_only_for_the_faulty_process(tmp_path: Path) -> None:
    # The values of a healthy and of a faulty process.
    samples = {
        ("cassowary_signer_connected", ""): (1, 0),
        ("cassowary_signer_current_nodes", ""): (3, 1),
        ("cassowary_signer_nodes_with_other_upgrades", ""): (0, 1),
        ("cassowary_signer_validators_not_signing", 'reason="fence"'): (0, 3),
    }
    input_series = [
        {"series": f'{name}{{instance="{instance}",{label}}}', "values": f"{value}+0x60"}
        for (name, label), values in samples.items()
        for instance, value in zip(["healthy", "faulty"], values, strict=True)
    ]
    alert_count = ALERTS_PATH.read_text().count("- alert:")
    assert_alert_count(ALERTS_PATH, tmp_path, input_series, alert_count)
