"""Processes and HTTP access that the tests share."""

import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar

import requests

INTEROP_DIRECTORY = Path(__file__).parent
REPOSITORY = INTEROP_DIRECTORY.parent
BUILD_DIRECTORY = Path(os.environ.get("CASSOWARY_BUILD_DIR", REPOSITORY / "target/debug"))
SLOTS_PER_EPOCH = 32
SLOTS_PER_PERIOD = 8192
TIMEOUT_SECONDS = 240

T = TypeVar("T")


@dataclass(frozen=True)
class Node:
    api_url: str

    def get_json(self, path: str, **parameters: int | str) -> Any:  # noqa: ANN401
        """Repeats the request while the status is 503, as the API asks of its clients."""

        def send_request() -> list[requests.Response]:
            response = requests.get(self.api_url + path, parameters, timeout=TIMEOUT_SECONDS)
            if response.status_code != HTTPStatus.SERVICE_UNAVAILABLE:
                return [response]
            print(f"GET {response.url}: {response.text}")
            return []

        (response,) = wait_until(f"GET {path}", send_request)
        assert response.ok, f"GET {response.url}: {response.status_code} {response.text}"
        return response.json()

    def get_data(self, path: str, **parameters: int | str) -> Any:  # noqa: ANN401
        return self.get_json(path, **parameters)["data"]

    def get_block_root(self, block_id: int | str) -> str:
        return str(self.get_data(f"/eth/v1/beacon/blocks/{block_id}/root")["root"])


@dataclass(frozen=True)
class Network:
    nodes: list[Node]
    #: Started from a checkpoint with an empty data directory, and has completed its backfill.
    joiner: Node
    first_live_slot: int
    #: The public key of an account that the upgrade has funded.
    account_key: str


def find_free_address(kind: socket.SocketKind) -> str:
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def wait_until(description: str, poll: Callable[[], T | None]) -> T:
    """Returns the first truthy result of `poll`. A refused connection counts as none."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if result := poll():
                return result
        except requests.ConnectionError:
            pass
        time.sleep(0.25)
    raise TimeoutError(f"no result after {TIMEOUT_SECONDS} s: {description}")


@contextmanager
def run_process(arguments: Sequence[str | Path]) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a process for the duration of the context, and then interrupts it."""
    with subprocess.Popen(arguments) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)
            try:
                process.wait(TIMEOUT_SECONDS)
            finally:
                process.kill()


def assert_alert_count(
    alerts_path: Path, directory: Path, input_series: list[dict[str, str]], count: int
) -> None:
    """Asserts that after 50 minutes `count` alerts fire, all for the instance `faulty`."""
    expectation = {
        "expr": 'count by (instance) (ALERTS{alertstate="firing"})',
        "eval_time": "50m",
        "exp_samples": [{"labels": '{instance="faulty"}', "value": count}],
    }
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [expectation]}
    path = directory / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(alerts_path)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
