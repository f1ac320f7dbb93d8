"""Light clients in a browser and in a shell, through the shipped nginx configuration."""

import json
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
import requests

from harness import (
    BUILD_DIRECTORY,
    INTEROP_DIRECTORY,
    REPOSITORY,
    SLOTS_PER_EPOCH,
    TIMEOUT_SECONDS,
    Network,
    find_free_address,
    run_process,
    wait_until,
)


@dataclass(frozen=True)
class Proxy:
    api_url: str
    #: The example page, on another origin.
    page_url: str
    certificate_path: Path


@pytest.fixture(scope="module")
def proxy(network: Network, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Proxy]:
    directory = tmp_path_factory.mktemp("nginx")
    certificate = (
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout privkey.pem -out fullchain.pem "
        "-subj /CN=test -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    subprocess.run(certificate.split(), cwd=directory, check=True)
    api_address, page_address = (find_free_address(socket.SOCK_STREAM) for _ in range(2))
    site = (
        (REPOSITORY / "deploy/nginx.conf")
        .read_text()
        .replace("127.0.0.1:5052", network.joiner.api_url.removeprefix("http://"))
        .replace("listen 443", f"listen {api_address}")
        .replace("/etc/ssl/cassowary", str(directory))
    )
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    paths = "".join(f"{module}_temp_path {directory};" for module in modules)
    types = "types { text/html html; text/javascript js; application/wasm wasm; }"
    page = f"listen {page_address}; root {REPOSITORY}/crates/light-client-wasm/page; {types}"
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}}\n"
        f"http {{ access_log off; {paths}\n{site}\nserver {{ {page} }} }}"
    )
    with run_process(["nginx", "-e", "stderr", "-c", directory / "nginx.conf"]):
        page_url = f"http://{page_address}/"
        wait_until("nginx", lambda: requests.get(page_url, timeout=TIMEOUT_SECONDS).ok)
        yield Proxy(f"https://{api_address}", page_url, directory / "fullchain.pem")


def test_example_page(network: Network, proxy: Proxy) -> None:
    root = network.joiner.get_block_root(2 * SLOTS_PER_EPOCH)
    query = f"api={proxy.api_url}&root={root}&slot=5&accept-old-checkpoint"
    environment = os.environ | {
        "PAGE_URL": f"{proxy.page_url}?{query}",
        "FIRST_LIVE_SLOT": str(network.first_live_slot),
        "CHROMIUM_PATH": shutil.which("chromium") or "chromium",
    }
    command = ["node", "--import", "tsx", "--test-reporter", "spec", "light-client-page.test.ts"]
    subprocess.run(command, cwd=INTEROP_DIRECTORY, env=environment, check=True)


def test_command_proves_a_later_slot_only_with_a_trusted_certificate(
    network: Network, proxy: Proxy
) -> None:
    root, slot = network.joiner.get_block_root(2 * SLOTS_PER_EPOCH), network.first_live_slot - 128
    options = [f"--api={proxy.api_url}", f"--trusted-root={root}", f"--slot={slot}", "--json"]
    # The root has chain version 1, so it does not prove its own age.
    options.append("--accept-old-checkpoint")
    command = [str(BUILD_DIRECTORY / "cassowary"), "light-client", *options]
    environment = os.environ | {"SSL_CERT_FILE": str(proxy.certificate_path)}
    line = json.loads(subprocess.check_output(command, env=environment, timeout=TIMEOUT_SECONDS))
    expected = network.joiner.get_data(f"/cassowary/v1/history/{slot}")
    assert line["record"]["header"] == expected["header"]
    result = subprocess.run([*command, "--timeout=0"], capture_output=True, text=True)
    assert result.returncode == 1
    assert "certificate" in result.stderr
