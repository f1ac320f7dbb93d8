"""Execution blocks without transactions, written from the rules in docs/applications.md."""

from dataclasses import dataclass

from Crypto.Hash import keccak

MAGIC = b"CSWEXEC1"
FIXED_PAYLOAD_BYTES = 528


def compute_keccak(data: bytes) -> bytes:
    return keccak.new(data=data, digest_bits=256).digest()


def encode_big_endian(value: int) -> bytes:
    return value.to_bytes((value.bit_length() + 7) // 8)


def encode_little_endian(*values: int, length: int = 8) -> bytes:
    return b"".join(value.to_bytes(length, "little") for value in values)


def add_rlp_prefix(body: bytes, base: int) -> bytes:
    if len(body) < 56:
        return bytes([base + len(body)]) + body
    length = encode_big_endian(len(body))
    return bytes([base + 55 + len(length)]) + length + body


def encode_rlp(item: int | bytes) -> bytes:
    data = encode_big_endian(item) if isinstance(item, int) else item
    return data if len(data) == 1 and data[0] < 0x80 else add_rlp_prefix(data, 0x80)


EMPTY_TRIE_ROOT = compute_keccak(b"\x80")


@dataclass(frozen=True)
class ExecutionBlock:
    parent_hash: bytes
    state_root: bytes
    prev_randao: bytes
    block_number: int
    gas_limit: int
    timestamp: int
    base_fee_per_gas: int
    parent_beacon_block_root: bytes
    #: `None` under Cancun.
    requests_hash: bytes | None
    #: Their SSZ. The hash leaves them out.
    withdrawals: bytes = b""

    def compute_hash(self) -> bytes:
        fields: list[int | bytes] = [self.parent_hash, compute_keccak(b"\xc0"), bytes(20)]
        fields += [self.state_root, EMPTY_TRIE_ROOT, EMPTY_TRIE_ROOT, bytes(256), 0]
        fields += [self.block_number, self.gas_limit, 0, self.timestamp, b"", self.prev_randao]
        fields += [bytes(8), self.base_fee_per_gas, EMPTY_TRIE_ROOT, 0, 0]
        fields += filter(None, [self.parent_beacon_block_root, self.requests_hash])
        return compute_keccak(add_rlp_prefix(b"".join(map(encode_rlp, fields)), 0xC0))

    def encode(self) -> bytes:
        offset = encode_little_endian(FIXED_PAYLOAD_BYTES, length=4)
        payload = b"".join(
            [
                *[self.parent_hash, bytes(20), self.state_root, EMPTY_TRIE_ROOT, bytes(256)],
                self.prev_randao,
                encode_little_endian(self.block_number, self.gas_limit, 0, self.timestamp),
                *[offset, encode_little_endian(self.base_fee_per_gas, length=32)],
                *[self.compute_hash(), offset, offset, bytes(16), self.withdrawals],
            ]
        )
        start, end = (encode_little_endian(it, length=4) for it in (40, 40 + len(payload)))
        return MAGIC + start + self.parent_beacon_block_root + end + payload
