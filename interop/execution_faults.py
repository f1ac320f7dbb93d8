"""EthereumJS and ethrex follow the builder's chain through kills, power losses and full disks.

Needs root, for an ext4 volume under each client and its connector. Run `interop/run` once before.
"""

import argparse
import fcntl
import os
import random
import shutil
import socket
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import requests

from execution import BINARY, Client, Process, run_logged, write_genesis
from harness import INTEROP_DIRECTORY, REPOSITORY, find_free_address

VOLUME_BYTES = 1 << 30
RECOVERY_SECONDS = 60
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = struct.pack("I", 2)


class Follower:
    """A client and its connector, on a volume of their own."""

    def __init__(self, reference: Client, client: Client, options: list[str]) -> None:
        self.reference, self.client, self.options = reference, client, options
        self.volume = client.data_directory.parent
        self.image_path = self.volume.with_suffix(".ext4")
        self.processes: list[Process] = []
        self.finalized_number = 0

    def start(self, stack: ExitStack) -> None:
        self.volume.mkdir()
        self.image_path.touch()
        os.truncate(self.image_path, VOLUME_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", self.image_path], check=True)
        self.mount_volume()
        stack.callback(self.unmount_volume)
        connector = [str(BINARY), "engine", *self.options, f"--engine-url={self.client.engine_url}"]
        connector.append(f"--state-dir={self.volume / 'state'}")
        for name, arguments in (("client", self.client.arguments), ("connector", connector)):
            log_path = self.volume.with_name(f"{self.client.name}-{name}.log")
            self.processes.append(stack.enter_context(run_logged(arguments, log_path)))

    def mount_volume(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image_path, self.volume], check=True)

    def unmount_volume(self) -> None:
        subprocess.run(["umount", self.volume], check=True)

    def sync_volume(self) -> None:
        """ethrex does not sync the metadata of a new database, and cannot start without that."""
        subprocess.run(["sync", "--file-system", self.volume], check=True)

    def stop_processes(self, processes: list[Process]) -> None:
        for process in processes:
            process.handle.kill()
            process.handle.wait()

    def kill_client(self) -> None:
        self.stop_processes(self.processes[:1])

    def kill_connector(self) -> None:
        self.stop_processes(self.processes[1:])

    def remove_state_directory(self) -> None:
        self.kill_connector()
        shutil.rmtree(self.volume / "state")

    def cut_power(self) -> None:
        descriptor = os.open(self.volume, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
        os.close(descriptor)
        self.stop_processes(self.processes)
        self.unmount_volume()
        self.mount_volume()
        # The client itself can lose its last finalized block.
        self.finalized_number = 0

    def fill_disk(self) -> None:
        filler_path = self.volume / "filler"
        free_bytes = shutil.disk_usage(self.volume).free
        with filler_path.open("wb") as filler, suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, free_bytes - 4096 * random.randrange(24))
        time.sleep(random.uniform(3, 10))
        filler_path.unlink()
        self.kill_client()

    def check_finalized_block(self) -> None:
        if block := self.client.get_block("finalized"):
            number = int(block["number"], 16)
            assert number >= self.finalized_number, f"finality has reverted at {self.client.name}"
            assert block["hash"] == self.reference.get_block(number)["hash"], self.client.name
            self.finalized_number = number

    def wait_for_recovery(self) -> bool:
        """Starts each process that has exited, as systemd does."""
        number = self.reference.get_number() + 3
        deadline, last_number = time.monotonic() + RECOVERY_SECONDS, 0
        while time.monotonic() < deadline:
            for process in self.processes:
                if process.handle.poll() is not None:
                    process.start()
            with suppress(requests.RequestException):
                self.check_finalized_block()
                if (head_number := self.client.get_number()) >= number:
                    return True
                if head_number > last_number:
                    deadline, last_number = time.monotonic() + RECOVERY_SECONDS, head_number
            time.sleep(0.2)
        return False

    def inject_faults(self, fault_count: int) -> Counter[str]:
        """Returns the count of each fault, and of those that needed an empty database."""
        counts = Counter[str]()
        faults: list[Callable[[], None]] = [self.kill_client, self.kill_connector]
        faults += [self.remove_state_directory, self.cut_power, self.fill_disk]
        assert self.wait_for_recovery()
        self.sync_volume()
        for index in range(fault_count):
            fault = faults[index % len(faults)]
            time.sleep(random.uniform(0, 3))
            fault()
            counts[fault.__name__] += 1
            print(f"{time.strftime('%X')} {self.client.name}: {fault.__name__}", flush=True)
            if not self.wait_for_recovery():
                assert fault == self.cut_power, f"{self.client.name} stalls after {fault.__name__}"
                print(f"{time.strftime('%X')} {self.client.name}: empty database", flush=True)
                counts["empty database"] += 1
                self.kill_client()
                shutil.rmtree(self.client.data_directory)
                self.finalized_number = 0
                assert self.wait_for_recovery(), f"{self.client.name} stalls with a new database"
                self.sync_volume()
        assert self.finalized_number > 0
        return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for data and logs")
    parser.add_argument("--ethrex", type=Path, required=True, help="a build of ethrex-host")
    parser.add_argument("--faults", type=int, default=30, help="for each client")
    options = parser.parse_args()
    directory, api_address = options.directory.resolve(), find_free_address(socket.SOCK_STREAM)
    directory.mkdir()
    write_genesis(directory, "prague")
    secret_path, network_directory = directory / "jwt.hex", directory / "network"
    reference = Client(directory, "builder", options.ethrex)
    with ExitStack() as stack:
        stack.enter_context(run_logged(reference.arguments, directory / "builder-client.log"))
        command = ["env", f"CASSOWARY={BINARY}", "SLOT_MS=1000", f"API={api_address}"]
        command += [str(REPOSITORY / "testing/run-execution-network"), str(network_directory)]
        command += [str(secret_path), reference.engine_url]
        stack.enter_context(run_logged(command, directory / "network.log"))
        reference.wait_for_number(1)
        wallet = [INTEROP_DIRECTORY / it for it in ("node_modules/.bin/tsx", "wallet.ts")]
        load = [reference.rpc_url, "1000000", "2", "6000"]
        stack.enter_context(run_logged([*wallet, *load], directory / "wallet.log"))
        connector_options = [f"--network={network_directory / 'network.toml'}"]
        connector_options += [f"--api={api_address}", f"--jwt-secret={secret_path}"]
        followers = []
        for name, program in (("ethereumjs", None), ("ethrex", options.ethrex)):
            client = Client(directory, name, program, directory / name / "database")
            followers.append(Follower(reference, client, connector_options))
            followers[-1].start(stack)
        with ThreadPoolExecutor() as pool:
            results = pool.map(lambda it: it.inject_faults(options.faults), followers)
            for follower, counts in zip(followers, results, strict=True):
                print(f"{follower.client.name} finalized {follower.finalized_number}: {counts}")


if __name__ == "__main__":
    main()
