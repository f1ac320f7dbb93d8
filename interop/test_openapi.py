"""docs/openapi.yaml against a running node."""

import re
import subprocess
from pathlib import Path
from typing import Any

import pytest
import schemathesis
import yaml

from harness import REPOSITORY, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD, Network

DOCUMENT_PATH = REPOSITORY / "docs/openapi.yaml"
HISTORY_SLOT = "/cassowary/v1/history/{slot}"
ACCOUNT = "/cassowary/v1/accounts/{public_key}"
BID_PARENTS = "/cassowary/v1/builder/parents/{slot}"


def forbid_undocumented_properties(value: object) -> None:
    """The document lets later releases add fields. This release must have none."""
    if isinstance(value, dict):
        if "properties" in value:
            value.setdefault("additionalProperties", False)
        value = list(value.values())
    if isinstance(value, list):
        for child in value:
            forbid_undocumented_properties(child)


def load_document() -> dict[str, Any]:
    document: dict[str, Any] = yaml.safe_load(DOCUMENT_PATH.read_text())
    forbid_undocumented_properties(document)
    return document


def test_every_route_is_documented() -> None:
    source = (REPOSITORY / "crates/api/src/routes/mod.rs").read_text()
    assert set(re.findall(r'"(/cassowary/v1/[^"]*)"', source)) == set(load_document()["paths"])


@pytest.mark.parametrize(
    "path", [path for path, methods in load_document()["paths"].items() if "get" in methods]
)
def test_successful_responses_conform(network: Network, path: str) -> None:
    """Generated parameters rarely name existing data, so these cases do."""
    operation = schemathesis.openapi.from_dict(load_document())[path]["GET"]
    head_slot = int(network.joiner.get_data("/cassowary/v1/status")["head"]["slot"])
    slots = [0, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD // 2, 3 * SLOTS_PER_PERIOD]
    validator = network.joiner.get_data("/eth/v1/beacon/states/head/validators/0")["validator"]
    cases: dict[str, list[dict[str, Any]]] = {
        HISTORY_SLOT: [{"path_parameters": {"slot": str(slot)}} for slot in slots],
        BID_PARENTS: [{"path_parameters": {"slot": str(head_slot + 2)}}],
        "/cassowary/v1/builder/terms/{slot}": [
            {"path_parameters": {"slot": str(head_slot)}, "query": {"public_key": "0x" + "00" * 48}}
        ],
        "/cassowary/v1/light_client/rules/{block_root}": [
            {"path_parameters": {"block_root": network.joiner.get_block_root(0)}}
        ],
        ACCOUNT: [{"path_parameters": {"public_key": network.account_key}}],
        f"{ACCOUNT}/proof": [{"path_parameters": {"public_key": network.account_key}}],
        "/cassowary/v1/registrations/{public_key}": [
            {"path_parameters": {"public_key": validator["pubkey"]}, "query": {"role": role}}
            for role in ("validator", "builder")
        ],
        "/cassowary/v1/history": [{"query": {"start_slot": "128", "count": 256}}],
    }
    for arguments in cases.get(path, [{}]):
        response = operation.Case(**arguments).call(base_url=network.joiner.api_url)
        assert response.status_code == 200, response.text
        operation.validate_response(response)


def test_local_validators_conform(network: Network) -> None:
    """The joiner of the other tests has none."""
    operation = schemathesis.openapi.from_dict(load_document())["/cassowary/v1/local_validators"]
    response = operation["GET"].Case().call(base_url=network.nodes[0].api_url)
    assert response.json()["data"]["validators"]
    operation["GET"].validate_response(response)


def test_responses_to_generated_requests_conform(network: Network, tmp_path: Path) -> None:
    # Not `not_a_server_error`: 503 is documented, and any other 5xx fails the first check.
    checks = [
        "status_code_conformance",
        "content_type_conformance",
        "response_headers_conformance",
        "response_schema_conformance",
        "negative_data_rejection",
    ]
    command = ["schemathesis", "run", str(DOCUMENT_PATH), f"--url={network.joiner.api_url}"]
    options = [f"--checks={','.join(checks)}", "--max-examples=100", "--generation-deterministic"]
    subprocess.run([*command, *options, "--phases=coverage,fuzzing"], cwd=tmp_path, check=True)
