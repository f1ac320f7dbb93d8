"""Events of messages that reach a node through gossip."""

import json
from itertools import islice

import requests

from harness import TIMEOUT_SECONDS, Network

#: Includes the keep-alive comments, so that a stream without events ends the test.
MAX_LINE_COUNT = 20


def test_every_node_reports_bids(network: Network) -> None:
    for node in [*network.nodes, network.joiner]:
        url = f"{node.api_url}/eth/v1/events?topics=execution_payload_bid"
        with requests.get(url, stream=True, timeout=TIMEOUT_SECONDS) as response:
            lines = islice(response.iter_lines(chunk_size=None), MAX_LINE_COUNT)
            line = next(line for line in lines if line.startswith(b"data:"))
        bid = json.loads(line.removeprefix(b"data:"))["data"]["message"]
        assert bid["builder_index"] == "0"
        assert int(bid["slot"]) >= network.first_live_slot
