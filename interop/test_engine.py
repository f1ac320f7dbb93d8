"""`cassowary engine` drives EthereumJS clients."""

import json
import os
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

from execution import BINARY, Client, run_logged, write_genesis
from execution_run import Load, check_followers
from harness import REPOSITORY, TIMEOUT_SECONDS, find_free_address


def test_three_followers_agree_through_faults(tmp_path: Path) -> None:
    check_followers(tmp_path, Load(slot_ms=500, transaction_count=4, batch_length=4))


def test_one_command_starts_a_cancun_chain_and_bad_options_are_refused(tmp_path: Path) -> None:
    write_genesis(tmp_path, "cancun")
    client, directory = Client(tmp_path, "first"), tmp_path / "network"
    api_address = find_free_address(socket.SOCK_STREAM)
    variables = [f"CASSOWARY={BINARY}", "SLOT_MS=1000", f"API={api_address}"]
    script = REPOSITORY / "testing/run-execution-network"

    def get_refusal(secret: str, network_path: Path = directory / "network.toml") -> str:
        (tmp_path / "other.hex").write_text(secret)
        options = [f"--network={network_path}", f"--api={api_address}"]
        options += [f"--engine-url={client.engine_url}", f"--jwt-secret={tmp_path / 'other.hex'}"]
        command = [os.fspath(BINARY), "engine", *options, "--log-format=json"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == 1
        return str(json.loads(result.stderr.splitlines()[-1]))

    with ExitStack() as stack:
        stack.enter_context(run_logged(client.arguments, tmp_path / "client.log"))
        arguments = [str(it) for it in (script, directory, tmp_path / "jwt.hex", client.engine_url)]
        stack.enter_context(run_logged(["env", *variables, *arguments], tmp_path / "network.log"))
        client.wait_for_number(2)
        assert 'fork = "cancun"' in (directory / "execution.toml").read_text()

        secret = (tmp_path / "jwt.hex").read_text()
        assert "expected 64 hexadecimal digits" in get_refusal(secret[2:])
        assert "refuses the token" in get_refusal("00" * 32)
        other_path = tmp_path / "network.toml"
        text = (directory / "network.toml").read_text()
        other_path.write_text(text.replace("genesis_time = 1", "genesis_time = 2"))
        assert "the node is of another network" in get_refusal(secret, other_path)
        assert "belongs to another network" in get_refusal(secret)
