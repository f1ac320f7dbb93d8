"""A builder for BLS networks that publishes one file. It follows docs/building.md."""

import argparse
import json
import secrets
import time
import tomllib
from hashlib import sha256
from pathlib import Path
from typing import Any

import requests
import zstandard
from Crypto.Cipher import ChaCha20
from py_arkworks_bls12381 import G2Point, Scalar

CIPHERSUITE = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
FORK_VERSION = bytes([1, 0, 0, 0])
BUILDER_DOMAIN_TYPE = bytes([0x0B, 0, 0, 0])
SEAL_DOMAIN_TYPE = bytes([0x21, 0, 0, 0])
TRANSACTIONS_DEPTH = 19
TIMEOUT_SECONDS = 10

#: The fields of a container of `uint64`s and `Bytes32`s.
Fields = list[int | bytes]


def decode_hex(text: str) -> bytes:
    return bytes.fromhex(text.removeprefix("0x"))


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def split_padded(data: bytes, size: int) -> list[bytes]:
    return [data[offset : offset + size].ljust(size, b"\0") for offset in range(0, len(data), size)]


def encode_fields(fields: Fields) -> bytes:
    return b"".join(it.to_bytes(8, "little") if isinstance(it, int) else it for it in fields)


def merkleize(fields: Fields, depth: int | None = None) -> bytes:
    nodes = [encode_fields([field]).ljust(32, b"\0") for field in fields or [0]]
    zero_root = bytes(32)
    for _ in range((len(nodes) - 1).bit_length() if depth is None else depth):
        nodes += [zero_root] * (len(nodes) % 2)
        nodes = [sha256(pair).digest() for pair in split_padded(b"".join(nodes), 64)]
        zero_root = sha256(zero_root * 2).digest()
    return nodes[0]


class Builder:
    def __init__(self, api_url: str, network_path: Path, key_path: Path) -> None:
        self.api_url = api_url
        self.network = tomllib.loads(network_path.read_text())
        key = json.loads(key_path.read_text())
        self.index: int = key["builder_index"]
        self.secret_key = Scalar.from_be_bytes_mod_order(decode_hex(key["secret_key"]))
        self.slot_seconds: float = self.network["slot_duration_ms"] / 1000

    def sign_fields(self, domain_type: bytes, fields: Fields) -> bytes:
        fork_root = merkleize([FORK_VERSION, decode_hex(self.network["genesis_validators_root"])])
        message = merkleize([merkleize(fields), domain_type + fork_root[:28]])
        return (G2Point.hash_to_curve(message, CIPHERSUITE) * self.secret_key).to_compressed_bytes()

    def get_data(self, path: str) -> Any:  # noqa: ANN401
        response = requests.get(self.api_url + path, timeout=TIMEOUT_SECONDS)
        response.raise_for_status()
        return response.json()["data"]

    def post_ssz(self, path: str, body: bytes) -> None:
        url, headers = self.api_url + path, {"Content-Type": "application/octet-stream"}
        response = requests.post(url, body, headers=headers, timeout=TIMEOUT_SECONDS)
        if response.status_code == requests.codes.bad_request:
            raise ValueError(f"POST {path}: {response.text}")
        response.raise_for_status()

    def get_elapsed_slots(self) -> float:
        return float(time.time() - self.network["genesis_time"]) / self.slot_seconds

    def sleep_until(self, elapsed_slots: float) -> None:
        time.sleep(max(0, elapsed_slots - self.get_elapsed_slots()) * self.slot_seconds)

    def submit_seal(self, slot: int, block_root: bytes, envelope: bytes) -> bytes:
        """Returns the encoded `SealKey`."""
        key = secrets.token_bytes(32)
        ciphertext = ChaCha20.new(key=key, nonce=bytes(12)).encrypt(zstandard.compress(envelope))
        shard_count = divide_up(len(ciphertext), 16384)
        shard_bytes = max(1024, 64 * divide_up(len(ciphertext), 64 * shard_count))
        root = merkleize([sha256(it).digest() for it in split_padded(ciphertext, shard_bytes)])
        key_hash = sha256(key).digest()
        fields: Fields = [slot, block_root, self.index, len(ciphertext), 0, root, key_hash]
        seal = encode_fields(fields) + self.sign_fields(SEAL_DOMAIN_TYPE, fields)
        self.post_ssz("/cassowary/v1/builder/sealed_payloads", seal + ciphertext)
        return seal + key

    def offer_content(self, slot: int, content: bytes, value: int, is_sealed: bool) -> bool:
        """Bids for `slot`, and returns whether the payload was revealed."""
        self.sleep_until(slot - 1 / 3)
        contents_root = merkleize([*split_padded(content, 32)], TRANSACTIONS_DEPTH)
        transactions_root = merkleize([contents_root, len(content)])
        parent_hashes = {}
        for parent in self.get_data(f"/cassowary/v1/builder/parents/{slot}"):
            parent_root = decode_hex(parent["parent_block_root"])
            parent_hash = decode_hex(parent["parent_payload_hash"])
            payload_hash = merkleize([parent_hash, slot, transactions_root])
            parent_hashes[payload_hash] = parent_hash
            fields: Fields = [parent_root, parent_hash, payload_hash, slot, self.index, value]
            bid = encode_fields(fields) + self.sign_fields(BUILDER_DOMAIN_TYPE, fields)
            self.post_ssz("/eth/v1/beacon/execution_payload_bids", bid)

        self.sleep_until(slot + 1 / 8)
        root_text = self.get_data("/eth/v1/beacon/headers/head")["root"]
        body = self.get_data(f"/eth/v2/beacon/blocks/{root_text}")["message"]["body"]
        payload_hash = decode_hex(body["signed_execution_payload_bid"]["message"]["payload_hash"])
        if payload_hash not in parent_hashes:
            return False
        root = decode_hex(root_text)
        signature = self.sign_fields(BUILDER_DOMAIN_TYPE, [payload_hash, self.index, root])
        outer_offset, inner_offset = ((offset).to_bytes(4, "little") for offset in (100, 44))
        prefix: Fields = [outer_offset, signature, inner_offset, self.index, root]
        envelope = encode_fields(
            [*prefix, parent_hashes[payload_hash], slot, inner_offset, content]
        )
        seal_key = self.submit_seal(slot, root, envelope) if is_sealed else None
        self.sleep_until(slot + 1 / 4)
        if seal_key:
            self.post_ssz("/cassowary/v1/builder/seal_keys", seal_key)
        else:
            self.post_ssz("/eth/v1/beacon/execution_payload_envelopes", envelope)
        return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--api", required=True)
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--key", type=Path, required=True)
    parser.add_argument("--bid-value", type=int, default=10**9)
    parser.add_argument("--plain", action="store_true", help="reveals the envelope, without a seal")
    options = parser.parse_args()
    builder, content = Builder(options.api, options.network, options.key), options.file.read_bytes()
    slot = 0
    while True:
        slot = max(slot, int(builder.get_elapsed_slots() + 1 / 3)) + 1
        try:
            if builder.offer_content(slot, content, options.bid_value, not options.plain):
                print(f"revealed slot={slot}")
                return
        except requests.RequestException as error:
            print(f"slot {slot} failed: {type(error).__name__}")


if __name__ == "__main__":
    main()
