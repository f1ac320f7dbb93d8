"""Starts the network of scenario.toml once for all tests."""

import json
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, INTEROP_DIRECTORY, Network, Node, run_process, wait_until


def is_caught_up(node: Node) -> bool:
    status = node.get_data("/cassowary/v1/status")
    return bool(status["synced"] and status["history"]["complete"])


@pytest.fixture(scope="session")
def network() -> Iterator[Network]:
    scenario_path = INTEROP_DIRECTORY / "scenario.toml"
    command: list[str | Path] = [BUILD_DIRECTORY / "cassowary", "devnet"]
    with tempfile.TemporaryDirectory() as directory:
        with run_process([*command, "--scenario", scenario_path, "--dir", directory]) as devnet:
            cluster_path = Path(directory) / "cluster.json"
            wait_until("cluster.json", lambda: cluster_path.exists() or devnet.poll() is not None)
            entries = json.loads(cluster_path.read_text())["processes"]
            nodes = [Node(entry["api_url"]) for entry in entries if entry["role"] == "node"]
            (joiner,) = (Node(entry["api_url"]) for entry in entries if entry["role"] == "joiner")
            wait_until("backfill", lambda: all(map(is_caught_up, [*nodes, joiner])))
            first_live_slot = tomllib.loads(scenario_path.read_text())["history_slots"]
            schedule = tomllib.loads((Path(directory) / "upgrades.toml").read_text())
            account_key = schedule["upgrade"][0]["allocations"][0]["public_key"]
            yield Network(nodes, joiner, first_live_slot, account_key)
        # The tests interrupt the run, so its outcome is never "passed".
        report = json.loads((Path(directory) / "report.json").read_text())
        assert report["violation_count"] == 0, report["violations"]


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Runs the tests with execution clients before `network` starts, which has a fixed length."""
    items.sort(key=lambda item: item.path.name != "test_engine.py")
