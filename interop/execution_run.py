"""Three followers agree on the execution chain while a wallet sends transactions, through a
reorganization, hostile payloads and kills of each process. Run `interop/run` once before."""

import argparse
import itertools
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
from hashlib import sha256
from pathlib import Path
from typing import Any

import requests

from builder import Builder, decode_hex
from execution import BINARY, Client, Process, run_logged, write_genesis
from execution_rules import ExecutionBlock, encode_little_endian
from harness import INTEROP_DIRECTORY, TIMEOUT_SECONDS, Node, find_free_address, wait_until

HISTORY_SLOTS = 332
PARTITION_SLOTS = range(8, 22)
KILL_INTERVAL_SECONDS = 30
LARGE_BLOCK_BYTES = 2_000_000
SCENARIO = """
seed = 1
signatures = "bls"
validators = 128
history_slots = {history_slots}
slot_ms = {slot_ms}
slots = 100000
ledger.upgrade_epochs = [0]
payloads = {{ median_bytes = 2000, p99_bytes = 8000 }}
class = [{{ name = "minority", stake = 4 }}, {{ name = "majority", stake = 6 }}]
fault = [{{ kind = "partition", slot = {start}, slots = {length}, sides = [["minority"]] }}]
"""


@dataclass(frozen=True)
class Load:
    slot_ms: int
    transaction_count: int
    #: The most transactions that the wallet has pending.
    batch_length: int
    #: A build of ethrex-host, for the two followers that build. The late one runs EthereumJS.
    ethrex: Path | None = None
    #: The length of each transaction's data.
    data_bytes: int = 0


@dataclass
class Follower:
    client: Client
    client_process: Process
    connector: Process
    #: From each kill to the recovery.
    outages: list[tuple[float, float]] = field(default_factory=list)

    def list_heads(self) -> list[Any]:
        return self.connector.read_events("execution head")


class WithholdingBuilder(Builder):
    def post_ssz(self, path: str, body: bytes) -> None:
        if path.endswith("bids"):
            super().post_ssz(path, body)


class Run:
    def __init__(self, directory: Path, load: Load, stack: ExitStack) -> None:
        self.directory, self.load, self.stack = directory, load, stack
        self.network_path = directory / "devnet/network.toml"
        self.is_stopping = threading.Event()
        #: The number and hash of each database's finalized block, in the order of observation.
        self.finalized: dict[str, list[tuple[int, str]]] = {}
        #: When the majority's node made each slot's payload their head.
        self.full_head_times: dict[int, float] = {}

    def start_process(self, name: str, *arguments: str | Path) -> Process:
        return self.stack.enter_context(run_logged(arguments, self.directory / f"{name}.log"))

    def repeat_in_thread(self, step: Callable[[], None]) -> None:
        def repeat_step() -> None:
            while not self.is_stopping.wait(0.2):
                with suppress(requests.RequestException):
                    step()

        threading.Thread(target=repeat_step, daemon=True).start()
        self.stack.callback(self.is_stopping.set)

    def start_client(self, name: str, ethrex: Path | None) -> tuple[Client, Process]:
        client = Client(self.directory, name, ethrex)
        process = self.start_process(f"{name}-client", *client.arguments)

        def sample_finality() -> None:
            pid = process.handle.pid
            block = client.get_block("finalized") or client.get_block(0)
            if block and pid == process.handle.pid:
                database = f"{name} in process {pid}" if client.is_in_memory else name
                sample = (int(block["number"], 16), block["hash"])
                self.finalized.setdefault(database, []).append(sample)

        self.repeat_in_thread(sample_finality)
        return client, process

    def start_devnet(self) -> list[Any]:
        start, length = PARTITION_SLOTS.start, len(PARTITION_SLOTS)
        scenario_path = self.directory / "scenario.toml"
        scenario_path.write_text(
            SCENARIO.format(
                history_slots=HISTORY_SLOTS, slot_ms=self.load.slot_ms, start=start, length=length
            )
        )
        options = [f"--scenario={scenario_path}", f"--dir={self.network_path.parent}"]
        self.start_process("devnet", BINARY, "devnet", *options)
        cluster_path = self.network_path.with_name("cluster.json")
        wait_until("cluster.json", cluster_path.exists)
        return list(json.loads(cluster_path.read_text())["processes"])

    def write_builder_key(self, index: int) -> Path:
        """Writes a key that the generated history has registered and funded."""
        root = re.findall(r'genesis_block_root = "(\w+)"', self.network_path.read_text())[0]
        secret_key = "0x" + sha256(b"builder" + encode_little_endian(1, index)).hexdigest()
        key = {"genesis_block_root": root, "builder_index": index, "secret_key": secret_key}
        path = self.directory / f"builder-{index}.json"
        path.touch(0o600)
        path.write_text(json.dumps({"format_version": 1} | key))
        return path

    def start_follower(self, started: tuple[Client, Process], node: Node, *extra: str) -> Follower:
        client, client_process = started
        connector = self.start_process(
            f"{client.name}-connector",
            *[str(BINARY), "engine", f"--network={self.network_path}", f"--api={node.api_url}"],
            *[f"--engine-url={client.engine_url}", f"--jwt-secret={self.directory / 'jwt.hex'}"],
            *["--log-format=json", *extra],
        )
        return Follower(client, client_process, connector)

    def record_head_times(self, node: Node) -> None:
        url = f"{node.api_url}/eth/v1/events?topics=head_v2"
        for line in requests.get(url, stream=True, timeout=TIMEOUT_SECONDS).iter_lines(None):
            event = json.loads(line[5:])["data"] if line.startswith(b"data:") else {}
            if event.get("payload_status") == "full":
                self.full_head_times[int(event["slot"])] = int(event["unix_time_us"]) / 1e6

    def start_late_node(self, node: Node, peer_address: str) -> tuple[Node, Process]:
        """It keeps no old payload, and so has to fetch each one for its connector."""
        api_address = find_free_address(socket.SOCK_STREAM)
        process = self.start_process(
            "late-node",
            *[str(BINARY), "node", f"--network={self.network_path}", f"--api={api_address}"],
            *[f"--{name}-dir={self.directory / f'late-{name}'}" for name in ("data", "keys")],
            *[f"--checkpoint-url={node.api_url}", f"--peer={peer_address}", "--no-listen"],
            *["--history-share=0", "--payload-retention=0"],
        )
        return Node(f"http://{api_address}"), process


def create_next_block(builder: Builder, client: Client, slot: int) -> ExecutionBlock | None:
    """Returns a block on both heads that passes every check, and has a wrong state root."""
    root = builder.get_data("/eth/v1/beacon/headers/head")["root"]
    parent, ancestor_root, reveals = client.get_block("latest"), root, []
    while ancestor_root != parent["parentBeaconBlockRoot"]:
        block = builder.get_data(f"/eth/v2/beacon/blocks/{ancestor_root}")["message"]
        if int(block["slot"]) < slot - 4:
            return None
        reveals.append(decode_hex(block["body"]["randao_reveal"]))
        ancestor_root = block["parent_root"]
    mix = decode_hex(parent["mixHash"])
    for reveal in reversed(reveals):
        mix = sha256(mix + reveal).digest()
    return ExecutionBlock(
        parent_hash=decode_hex(parent["hash"]),
        state_root=bytes(32),
        prev_randao=mix,
        block_number=int(parent["number"], 16) + 1,
        gas_limit=int(parent["gasLimit"], 16),
        timestamp=int(builder.network["genesis_time"] + slot * builder.slot_seconds),
        base_fee_per_gas=int(parent["baseFeePerGas"], 16),
        parent_beacon_block_root=decode_hex(root),
        requests_hash=sha256().digest(),
    )


def publish_hostile_payloads(run: Run, node: Node, follower: Follower) -> None:
    """Repeats each until the connector has logged why it skipped it."""
    key_path = run.write_builder_key(3)
    builder = Builder(node.api_url, run.network_path, key_path)

    def offer_content(bidder: Builder, change: Callable[[ExecutionBlock], bytes]) -> bool:
        slot = int(bidder.get_elapsed_slots() + 1 / 3) + 1
        # Of the slots that share a timestamp, only the first can execute.
        slot += -slot % max(1, 1000 // run.load.slot_ms)
        bidder.sleep_until(slot - 1 / 3)
        with suppress(requests.RequestException):
            block = create_next_block(bidder, follower.client, slot)
            return bool(block and bidder.offer_content(slot, change(block), 4_000_000, False))
        return False

    def replay_head(_: ExecutionBlock) -> bytes:
        path = f"/eth/v1/beacon/execution_payload_envelopes/{follower.list_heads()[-1]['slot']}"
        return decode_hex(builder.get_data(path)["message"]["payload"]["transactions"])

    withdrawal = bytes(16) + b"\x11" * 20 + encode_little_endian(10**15)
    cases: dict[str, Callable[[ExecutionBlock], bytes]] = {
        "skipped an invalid payload": ExecutionBlock.encode,
        "has withdrawals": lambda it: replace(it, withdrawals=withdrawal).encode(),
        "timestamp is not": lambda it: replace(it, timestamp=it.timestamp + 10**9).encode(),
        "parent_hash is not": replay_head,
    }
    for reason, change in cases.items():
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while reason not in follower.connector.log_path.read_text():
            assert time.monotonic() < deadline, f"no payload was skipped with: {reason}"
            offer_content(builder, change)
    withholder = WithholdingBuilder(node.api_url, run.network_path, key_path)
    wait_until("a withheld payload", lambda: offer_content(withholder, ExecutionBlock.encode))


def get_head_slot(node: Node) -> int:
    return int(node.get_data("/eth/v1/beacon/headers/head")["header"]["message"]["slot"])


def count_orphaned_heads(follower: Follower) -> int:
    heads = {(head["number"], head["hash"]) for head in follower.list_heads()}
    return sum(follower.client.get_block(number)["hash"] != hash_ for number, hash_ in heads)


def measure_added_ms(run: Run, follower: Follower, min_block_bytes: int) -> list[float]:
    """Returns the times from the node's full head to the client's, less the client's own."""
    first_heads = {head["slot"]: head for head in reversed(follower.list_heads())}
    return sorted(
        (datetime.fromisoformat(head["timestamp"]).timestamp() - run.full_head_times[slot]) * 1e3
        - head["client_us"] / 1e3
        for slot, head in first_heads.items()
        if slot in run.full_head_times
        and not any(start <= run.full_head_times[slot] <= end for start, end in follower.outages)
        and int(follower.client.get_block(head["number"])["size"], 16) >= min_block_bytes
    )


@contextmanager
def expect_recovery(follower: Follower) -> Iterator[None]:
    """Waits for the follower's heads to resume after the context, which kills a process."""
    kill_time = time.time()
    yield
    head_count = len(follower.list_heads())
    wait_until(f"heads at {follower.client.name}", lambda: follower.list_heads()[head_count + 1 :])
    # The kill can also interrupt the slot before it.
    follower.outages.append((kill_time - 1, time.time()))


def restart_process(process: Process, follower: Follower) -> None:
    with expect_recovery(follower):
        process.kill()
        process.start()


def restart_node(run: Run, entry: dict[str, Any], follower: Follower) -> None:
    """`entry` describes a process that devnet has started."""
    with expect_recovery(follower):
        os.kill(entry["pid"], signal.SIGKILL)
        wait_until("the node's exit", lambda: not Path(f"/proc/{entry['pid']}").exists())
        run.start_process(f"{follower.client.name}-restarted-node", *entry["argv"])


def check_followers(directory: Path, load: Load) -> None:
    def report(text: str) -> None:
        print(f"{time.monotonic() - start_time:6.1f} s: {text}", flush=True)

    start_time = time.monotonic()
    write_genesis(directory, "prague")
    with ExitStack() as stack:
        run = Run(directory, load, stack)
        started = [run.start_client(name, load.ethrex) for name in ("minority", "majority")]
        wait_until("the clients", lambda: all(client.get_block(0) for client, _ in started))
        entries = run.start_devnet()
        minority_node, node = (Node(entry["api_url"]) for entry in entries)
        wait_until("a head", lambda: node.get_data("/cassowary/v1/status")["synced"])
        wait_until("the run", lambda: get_head_slot(node) > HISTORY_SLOTS)
        # Both sides of the partition build. Otherwise the higher bid wins.
        keys = [f"--key={run.write_builder_key(index)}" for index in (1, 2)]
        minority = run.start_follower(started[0], minority_node, keys[0])
        majority = run.start_follower(started[1], node, keys[1], "--bid-value=3000000")
        run.repeat_in_thread(lambda: run.record_head_times(node))
        majority.client.wait_for_number(1)
        counts = [str(load.transaction_count), str(load.batch_length), str(load.data_bytes)]
        tsx = INTEROP_DIRECTORY / "node_modules/.bin/tsx"
        wallet_path = INTEROP_DIRECTORY / "wallet.ts"
        wallet = run.start_process("wallet", tsx, wallet_path, majority.client.rpc_url, *counts)

        wait_until("the heal", lambda: get_head_slot(node) > HISTORY_SLOTS + PARTITION_SLOTS.stop)
        report("the partition has healed")
        publish_hostile_payloads(run, node, majority)
        report("invalid payloads were skipped, and one was withheld")

        targets = [(it.connector, it) for it in (minority, majority)]
        targets += [(it.client_process, it) for it in (minority, majority)]
        for target in targets:
            restart_process(*target)
        for entry, follower in zip(entries, (minority, majority), strict=True):
            restart_node(run, entry, follower)
        report("each process was killed")

        late_client = run.start_client("late", None)
        for target in itertools.cycle(targets):
            assert time.time() - wallet.log_path.stat().st_mtime < 2 * TIMEOUT_SECONDS
            with suppress(subprocess.TimeoutExpired):
                wallet.handle.wait(KILL_INTERVAL_SECONDS)
                break
            counts = re.findall(r"mined (\d+)", wallet.log_path.read_text())
            report(f"killing {target[0].log_path.stem} after {counts[-1:]} transactions")
            restart_process(*target)
        assert wallet.handle.returncode == 0, wallet.log_path.read_text()[-2000:]
        for min_block_bytes in (0, LARGE_BLOCK_BYTES):
            if added_ms := measure_added_ms(run, majority, min_block_bytes):
                median, p99 = statistics.median(added_ms), added_ms[len(added_ms) * 99 // 100]
                blocks = f"{len(added_ms)} blocks of at least {min_block_bytes} bytes"
                report(f"the connector added {median:.1f} ms, p99 {p99:.1f} ms, to {blocks}")
        peer_address = entries[1]["argv"][entries[1]["argv"].index("--listen") + 1]
        late_node, late_process = run.start_late_node(node, peer_address)
        followers = [minority, majority, run.start_follower(late_client, late_node)]
        finalized_number, number = map(majority.client.get_number, ("finalized", "latest"))
        report("the wallet's transactions are finalized, and the late follower has started")
        late = followers[2]
        late.client.wait_for_number(1)
        metrics = requests.get(f"{late_node.api_url}/metrics", timeout=TIMEOUT_SECONDS).text
        reads = re.findall(r"^cassowary_history_reads_total(.*)", metrics, re.MULTILINE)
        assert reads
        for index, process in enumerate((late.connector, late.client_process, late_process)):
            late.client.wait_for_number(min(number, 1 + 10 * index))
            report(f"killing {process.log_path.stem} at block {late.client.get_number()}")
            process.kill()
            process.start()

        for it in range(1, number, 10):
            followers[2].client.wait_for_number(it)
        for follower in followers:
            follower.client.wait_for_number(finalized_number, "finalized")
            follower.client.wait_for_number(number + 2)
        for it in (finalized_number, number):
            assert len({follower.client.get_block(it)["hash"] for follower in followers}) == 1
        contract = wallet.log_path.read_text().split()[-1]
        for follower in followers:
            value = follower.client.call_method("eth_getStorageAt", contract, "0x0", "latest")
            assert int(value, 16) == load.transaction_count
        for name, samples in run.finalized.items():
            assert samples == sorted(samples), f"finality has reverted at {name}"
            assert all(majority.client.get_block(it)["hash"] == hash_ for it, hash_ in set(samples))
        orphan_count = count_orphaned_heads(minority) + count_orphaned_heads(majority)
        assert orphan_count > 0
        report(f"all agree up to block {number}; {orphan_count} orphaned; old reads {reads}")
    report_path = run.network_path.with_name("report.json")
    assert json.loads(report_path.read_text())["violations"] == []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for data and logs")
    parser.add_argument("--transactions", type=int, default=10_000)
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--batch", type=int, default=250)
    parser.add_argument("--data-bytes", type=int, default=0, help="of each transaction")
    parser.add_argument("--ethrex", type=Path, required=True, help="a build of ethrex-host")
    options = parser.parse_args()
    options.directory.mkdir()
    load = Load(
        options.slot_ms, options.transactions, options.batch, options.ethrex, options.data_bytes
    )
    check_followers(options.directory.resolve(), load)


if __name__ == "__main__":
    main()
