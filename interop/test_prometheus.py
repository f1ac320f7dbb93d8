"""A real Prometheus scrapes the nodes and evaluates the Grafana dashboard's queries."""

import json
import re
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import requests

from harness import (
    REPOSITORY,
    TIMEOUT_SECONDS,
    Network,
    Node,
    assert_alert_count,
    find_free_address,
    run_process,
    wait_until,
)

ALERTS_PATH = REPOSITORY / "deploy/alerts.yml"
DASHBOARD = json.loads((REPOSITORY / "deploy/grafana-dashboard.json").read_text())
QUERIES = [target["expr"] for panel in DASHBOARD["panels"] for target in panel.get("targets", [])]
#: Enough for `rate()`.
MIN_SAMPLE_COUNT = 3


def get_instances(network: Network) -> set[str]:
    return {node.api_url.removeprefix("http://") for node in [*network.nodes, network.joiner]}


def query_instances(prometheus: Node, query: str) -> set[str]:
    """Returns the instances for which `query` has a value."""
    results = prometheus.get_data("/api/v1/query", query=query)["result"]
    return {result["metric"]["instance"] for result in results if result["value"][1] != "NaN"}


@pytest.fixture(scope="module")
def prometheus(network: Network, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    directory: Path = tmp_path_factory.mktemp("prometheus")
    instances, address = get_instances(network), find_free_address(socket.SOCK_STREAM)
    job = {"job_name": "cassowary", "static_configs": [{"targets": sorted(instances)}]}
    config = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (directory / "config.yml").write_text(json.dumps(config))
    command = [
        "prometheus",
        f"--config.file={directory}/config.yml",
        f"--storage.tsdb.path={directory}/data",
        f"--web.listen-address={address}",
    ]
    with run_process(command):
        server = Node(f"http://{address}")
        ready_url = f"{server.api_url}/-/ready"
        wait_until("readiness", lambda: requests.get(ready_url, timeout=TIMEOUT_SECONDS).ok)
        query = f"sum_over_time(up[5m]) >= {MIN_SAMPLE_COUNT}"
        wait_until("successful scrapes", lambda: query_instances(server, query) == instances)
        yield server


def test_dashboard_has_queries() -> None:
    assert len(QUERIES) == json.dumps(DASHBOARD).count('"expr"') > 0


@pytest.mark.parametrize("query", QUERIES)
def test_dashboard_query_has_data(network: Network, prometheus: Node, query: str) -> None:
    query = query.replace("$instance", ".*").replace("$__rate_interval", "1m")
    assert query_instances(prometheus, query) == get_instances(network)


def test_promtool_parses_the_metrics(network: Network) -> None:
    text = requests.get(f"{network.joiner.api_url}/metrics", timeout=TIMEOUT_SECONDS).content
    result = subprocess.run(["promtool", "check", "metrics"], input=text, check=False)
    # 3 reports style findings only, such as a missing help text.
    assert result.returncode in (0, 3)


def test_alert_rules_name_exported_metrics(prometheus: Node) -> None:
    for name in set(re.findall(r"(?:cassowary|process)_\w+", ALERTS_PATH.read_text())):
        assert query_instances(prometheus, name), name


def test_votes_of_local_validators_are_counted(network: Network, prometheus: Node) -> None:
    query = 'cassowary_local_votes_total{result="included"} > 0'
    wait_until(query, lambda: len(query_instances(prometheus, query)) == len(network.nodes))


def test_each_alert_fires_only_for_the_faulty_node(tmp_path: Path) -> None:
    # The samples of a healthy and of a faulty node: the first value and the step per minute.
    samples = {
        ("up", ""): ("1+0", "0+0"),
        ("cassowary_synced", ""): ("1+0", "0+0"),
        ("cassowary_clock_slot", ""): ("320+0", "320+0"),
        ("cassowary_finalized_epoch", ""): ("7+0", "5+0"),
        ("cassowary_duplicate_validator", 'index="7"'): ("0+0", "1+0"),
        ("cassowary_local_validators", ""): ("0+0", "5 0+0"),
        ("cassowary_local_blocks_total", 'result="missed"'): ("1+0", "0+1"),
        ("cassowary_local_validators_not_signing", 'reason="fence"'): ("0+0", "3+0"),
        ("cassowary_local_votes_total", 'result="included"'): ("0+99", "0+70"),
        ("cassowary_local_votes_total", 'result="missed"'): ("0+1", "0+30"),
        ("cassowary_peers", ""): ("8+0", "8+0"),
        ("cassowary_peers_other_schedule", 'cause="node_lacks_upgrade"'): ("1+0", "7+0"),
        ("cassowary_history_complete", ""): ("0+0", "0+0"),
        ("cassowary_history_downloaded_bytes_total", ""): ("0+9", "5+0"),
        ("cassowary_history_missing_segments", ""): ("4+0", "4+0"),
        ("cassowary_history_share", ""): ("0.5+0", "0.25+0"),
        ("cassowary_history_default_share", ""): ("0.5+0", "0.5+0"),
        ("cassowary_disk_remaining_days", ""): ("90+0", "0+0"),
        ("cassowary_disk_filling", ""): ("0+0", "1+0"),
        ("cassowary_disk_at_reserve", ""): ("0+0", "1+0"),
        ("process_cpu_milliseconds_total", ""): ("0+9", "99-1"),
        ("process_resident_memory_bytes", ""): ("300000000+0", "300000000+0"),
        ("cassowary_memory_limit_bytes", ""): ("500000000+0", "268435456+0"),
    }
    input_series = [
        {"series": f'{name}{{job="cassowary",instance="{node}",{label}}}', "values": f"{values}x60"}
        for (name, label), pair in samples.items()
        for node, values in zip(["healthy", "faulty"], pair, strict=True)
    ]
    alert_count = ALERTS_PATH.read_text().count("- alert:")
    assert_alert_count(ALERTS_PATH, tmp_path, input_series, alert_count)


def test_node_in_a_restart_loop_raises_alerts(tmp_path: Path) -> None:
    # Every third scrape fails.
    samples = {
        "up": "1 1 0",
        "cassowary_synced": "0 0 stale",
        "process_cpu_milliseconds_total": "5 9 stale",
    }
    input_series = [
        {"series": f'{name}{{job="cassowary",instance="faulty"}}', "values": " ".join([cycle] * 20)}
        for name, cycle in samples.items()
    ]
    assert_alert_count(ALERTS_PATH, tmp_path, input_series, 2)
