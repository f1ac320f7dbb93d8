"""Measures a signer with 15,000 BLS keys and three nodes, beside a node with as many keys.

Usage: bench_signer.py DIRECTORY [--slot-ms MS] [--random-seed SEED | --lone-node]

It prints the slots whose duties each fault has cost, and the time from a vote's request to its
signature. With a seed, the faults are random and overlap, and only `devnet`'s checks apply.
With --lone-node, it times the signatures of one node without load, with and without a signer.
"""

import argparse
import json
import os
import random
import re
import secrets
import shutil
import signal
import socket
import statistics
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import requests

from harness import (
    BUILD_DIRECTORY,
    SLOTS_PER_EPOCH,
    Node,
    find_free_address,
    run_process,
    wait_until,
)

KEY_COUNT = 15_000
PAGE_KEY_COUNT = 1500
HISTORY_SLOTS = 1024
FIRST_FAULT_SLOT = 72
FAULT_INTERVAL_SLOTS = 16
FAULT_SLOTS = 7
#: Each kind meets each node, at another point of the slot. `restart` is SIGTERM, and is last
#: because `devnet` then no longer controls the process.
FAULTS = [
    (kind, "signer-0" if kind == "signer" else f"attached-{index}", offset)
    for kind in ("kill", "pause", "partition", "signer", "restart")
    for index, offset in enumerate((0.0, 0.03, 0.6))
]
RUN_SLOTS = FIRST_FAULT_SLOT + len(FAULTS) * FAULT_INTERVAL_SLOTS + 2 * SLOTS_PER_EPOCH
#: The signer has 31% of the seats, so a block with fewer than this many lacks its votes.
MIN_SEAT_COUNT = 410
CLASSES = f"""
[recording]
votes = true
[[class]]
role = "signer"
stake = {KEY_COUNT}
[[class]]
name = "local"
stake = {KEY_COUNT}
[[class]]
count = 2
stake = 19152
stake_exponent = 0
[[class]]
name = "attached"
count = 3
signer = "signer"
[[class]]
role = "builder"
"""


def format_fault(kind: str, targets: list[str], slot: float, slots: float) -> str:
    selector = f"sides = [{targets}]" if kind == "partition" else f"targets = {targets}"
    return f'[[fault]]\nkind = "{kind}"\nslot = {slot}\nslots = {slots}\n{selector}\n'


def get_fault_slot(index: int) -> int:
    return FIRST_FAULT_SLOT + index * FAULT_INTERVAL_SLOTS


def format_single_faults() -> str:
    return "".join(
        format_fault("kill", [name], get_fault_slot(index) + offset, 1)
        if kind == "signer"
        else format_fault(kind, [name], get_fault_slot(index) + offset, FAULT_SLOTS)
        for index, (kind, name, offset) in enumerate(FAULTS)
        if kind != "restart"
    )


def format_random_faults(seed: int) -> str:
    generator, text = random.Random(seed), ""
    attached = [f"attached-{index}" for index in range(3)]
    for slot in range(16, RUN_SLOTS - 4 * SLOTS_PER_EPOCH, 24):
        side = generator.sample(attached, generator.randint(1, 2))
        side += generator.sample(["node-0", "node-1", "local-0"], generator.randint(0, 2))
        text += format_fault("partition", side, slot + generator.random(), generator.uniform(2, 22))
        kind, name = generator.choice(["kill", "pause"]), generator.choice(attached)
        text += format_fault(kind, [name], slot + generator.uniform(0, 12), generator.uniform(0, 8))
        text += format_fault("kill", ["signer-0"], slot + generator.uniform(4, 20), 0.2)
        if generator.randrange(3) == 0:
            text += f'keys = "old"\nsnapshot_slot = {slot - 8}\n'
    return text


def read_signing_time(node: Node) -> tuple[float, float]:
    """Returns the sum in seconds and the count of the node's signed votes."""
    text = requests.get(f"{node.api_url}/metrics", timeout=1).text
    values = dict(re.findall(r"cassowary_duty_vote_signing_seconds_(sum|count) (\S+)", text))
    return float(values.get("sum", 0)), float(values.get("count", 0))


def print_times(name: str, times_ms: list[float]) -> None:
    p10, median, p90 = statistics.quantiles(times_ms, n=10)[::4]
    print(f"request to signature, {name}: p10 {p10:.2f}, median {median:.2f}, p90 {p90:.2f} ms")


def count_bits(text: str) -> int:
    return int(text, 16).bit_count()


def list_missed_votes(node: Node, epoch: int) -> set[int]:
    """Returns the slots of the signer's validators whose votes the chain lacks."""

    def query_validators(route: str) -> Iterator[Any]:
        url = f"{node.api_url}/eth/v1/validator/{route}/{epoch}"
        for first in range(0, KEY_COUNT, PAGE_KEY_COUNT):
            indices = [str(index) for index in range(first, first + PAGE_KEY_COUNT)]
            yield from requests.post(url, json=indices, timeout=9).json()["data"]

    live_indices = {entry["index"] for entry in query_validators("liveness") if entry["is_live"]}
    duties = query_validators("duties/attester")
    return {int(duty["slot"]) for duty in duties if duty["validator_index"] not in live_indices}


def list_other_misses(node: Node, slot: int) -> list[str]:
    """Returns which of the block of `slot`, and the seat votes in it, are missing."""
    response = requests.get(f"{node.api_url}/eth/v2/beacon/blocks/{slot}", timeout=9)
    if not response.ok:
        return ["block"]
    body = response.json()["data"]["message"]["body"]
    seat_counts = {
        "sync": count_bits(body["sync_aggregate"]["sync_committee_bits"]),
        "ptc": sum(count_bits(vote["aggregation_bits"]) for vote in body["payload_attestations"]),
    }
    return [name for name, count in seat_counts.items() if count < MIN_SEAT_COUNT]


def read_processes(directory: Path) -> dict[str, Any]:
    processes = json.loads((directory / "cluster.json").read_text())["processes"]
    return {process["name"]: process for process in processes}


def measure_run(directory: Path, slot_ms: int, stack: ExitStack) -> None:
    wait_until("cluster.json", (directory / "cluster.json").exists)
    by_name = read_processes(directory)
    observer = Node(by_name["node-0"]["api_url"])
    genesis_time = int(observer.get_data("/eth/v1/beacon/genesis")["genesis_time"])

    def wait_for_slot(run_slot: float) -> None:
        time.sleep(max(0, genesis_time + (HISTORY_SLOTS + run_slot) * slot_ms / 1000 - time.time()))

    names = ["local-0", "attached-0", "attached-1", "attached-2"]
    samples_ms: list[tuple[float, float]] = []
    totals = [(0.0, 0.0)] * len(names)
    for slot in range(8, FIRST_FAULT_SLOT - 1):
        wait_for_slot(slot + 0.8)
        previous, totals = totals, [read_signing_time(Node(by_name[it]["api_url"])) for it in names]
        times_ms = [1000 * (new[0] - old[0]) for old, new in zip(previous, totals, strict=True)]
        # The node that asks first waits longest.
        samples_ms += [(times_ms[0], max(times_ms[1:]))] if slot > 8 else []
    for name, values in [
        ("keys in the node", [local for local, _ in samples_ms]),
        ("keys in the signer", [remote for _, remote in samples_ms]),
        ("difference in one slot", [remote - local for local, remote in samples_ms]),
    ]:
        print_times(name, values)

    missed_votes: set[int] = set()
    for slot in range(FIRST_FAULT_SLOT, RUN_SLOTS - SLOTS_PER_EPOCH + 9):
        index, phase = divmod(slot - FIRST_FAULT_SLOT, FAULT_INTERVAL_SLOTS)
        kind, name, offset = FAULTS[index] if index < len(FAULTS) else ("", "", 0.0)
        wait_for_slot(slot + offset)
        if (kind, phase) == ("restart", 0):
            os.kill(read_processes(directory)[name]["pid"], signal.SIGTERM)
        elif (kind, phase) == ("restart", 1):
            stack.enter_context(run_process(by_name[name]["argv"]))
        if slot % SLOTS_PER_EPOCH == 15:
            missed_votes |= list_missed_votes(
                observer, (HISTORY_SLOTS + slot) // SLOTS_PER_EPOCH - 1
            )
    for index, (kind, name, offset) in enumerate(FAULTS):
        first_slot = HISTORY_SLOTS + get_fault_slot(index)
        misses = {
            slot - first_slot: list_other_misses(observer, slot) + ["vote"] * (slot in missed_votes)
            for slot in range(first_slot, first_slot + FAULT_INTERVAL_SLOTS)
        }
        print(f"{kind} of {name} at +{offset}:", {slot: it for slot, it in misses.items() if it})


def measure_lone_node(directory: Path, has_signer: bool) -> None:
    """Prints the signing time of a node that has the cores, and all of the stake, to itself."""
    binary, token = BUILD_DIRECTORY / "cassowary", directory / "token"
    genesis = f"genesis --signatures bls --nodes 1 --validators {KEY_COUNT} --slot-ms 500"
    genesis += f" --genesis-delay 8 --output-dir {directory}"
    subprocess.run([binary, *genesis.split()], check=True, capture_output=True)
    token.touch(0o600)
    token.write_text(secrets.token_hex(32))
    api, address = (find_free_address(socket.SOCK_STREAM) for _ in range(2))
    node_command = (
        f"node --data-dir {directory}/data --no-listen --api {api} --keys-dir {directory}"
    )
    commands = [f"{node_command}/keys/node-0"]
    if has_signer:
        commands = [
            f"{node_command}/empty --signer {address} --signer-token-file {token}",
            f"signer --keys-dir {directory}/keys/node-0 --listen {address} --token-file {token}",
        ]
    with ExitStack() as stack:
        for command in commands:
            network_flags = ["--network", f"{directory}/network.toml"]
            stack.enter_context(run_process([binary, *command.split(), *network_flags]))
        node, samples_ms = Node(f"http://{api}"), list[float]()
        wait_until("the first votes", lambda: read_signing_time(node)[1] > 8)
        total_s, count = read_signing_time(node)
        while len(samples_ms) < 2 * SLOTS_PER_EPOCH:
            time.sleep(0.25)
            previous_s, previous_count = total_s, count
            total_s, count = read_signing_time(node)
            samples_ms += [1000 * (total_s - previous_s)] * (count == previous_count + 1)
    print_times(f"a lone node, keys in the {'signer' if has_signer else 'node'}", samples_ms)
    shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--base-port", default="9000")
    parser.add_argument("--random-seed", type=int)
    parser.add_argument("--lone-node", action="store_true")
    options = parser.parse_args()
    if options.lone_node:
        for has_signer in [False, True] * 3:
            measure_lone_node(options.directory / "lone", has_signer)
        return
    is_random = options.random_seed is not None
    scenario = options.directory.with_suffix(".toml")
    scenario.write_text(
        f'validators = 49152\nsignatures = "bls"\nhistory_slots = {HISTORY_SLOTS}\n'
        f"slot_ms = {options.slot_ms}\nslots = {RUN_SLOTS}\n{CLASSES}"
        + (format_random_faults(options.random_seed) if is_random else format_single_faults())
    )
    with suppress(FileNotFoundError):
        (options.directory / "cluster.json").unlink()
    command: list[str | Path] = [BUILD_DIRECTORY / "cassowary", "devnet", "--scenario", scenario]
    command += ["--dir", options.directory, "--base-port", options.base_port]
    with ExitStack() as stack:
        devnet = stack.enter_context(run_process(command))
        if not is_random:
            measure_run(options.directory, options.slot_ms, stack)
        if devnet.wait():
            raise subprocess.CalledProcessError(devnet.returncode, command)
    report = json.loads((options.directory / "report.json").read_text())
    print("violations:", report["violation_count"])


if __name__ == "__main__":
    main()
