openapi: 3.1.0
info:
  title: Cassowary API
  version: "1"
  description: The routes that Cassowary adds to the Beacon API. See api.md for the standard ones.
  license: { name: MIT, identifier: MIT }
servers:
  - url: http://127.0.0.1:5052
paths:
  /cassowary/v1/status:
    get:
      operationId: getStatus
      summary: The node's head, finality and verified history
      responses:
        "200":
          description: Always returned, also before the node has caught up.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: { $ref: "#/components/schemas/Status" }
  /cassowary/v1/history/{slot}:
    get:
      operationId: getHistoryRecord
      summary: One finalized slot with its proof
      parameters:
        - { name: slot, in: path, required: true, schema: { $ref: "#/components/schemas/Uint64" } }
        - $ref: "#/components/parameters/TrustedRoot"
      responses:
        "200":
          description: The record.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: { $ref: "#/components/schemas/HistoryRecord" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/history:
    get:
      operationId: getHistoryRecords
      summary: Consecutive finalized slots, proven against one checkpoint
      parameters:
        - { name: start_slot, in: query, required: true, schema: { $ref: "#/components/schemas/Uint64" } }
        - { name: count, in: query, required: true, schema: { type: integer, minimum: 1, maximum: 256 } }
        - $ref: "#/components/parameters/TrustedRoot"
      responses:
        "200":
          description: Exactly `count` records.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: { type: array, items: { $ref: "#/components/schemas/HistoryRecord" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/peers:
    get:
      operationId: getPeerTable
      summary: Connected peers with their scores, and bans with their reasons
      responses:
        "200":
          description: The peer table.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [peers, bans]
                    properties:
                      peers: { type: array, items: { $ref: "#/components/schemas/Peer" } }
                      bans: { type: array, items: { $ref: "#/components/schemas/Ban" } }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/local_validators:
    get:
      operationId: getLocalValidators
      summary: The node's own validators, with their balances, rewards and missed duties
      description: Duplicates come first, then those with the most missed duties, and last the keys without an index.
      parameters:
        - { name: offset, in: query, schema: { type: integer, minimum: 0, maximum: 18446744073709551615, default: 0 } }
        - { name: count, in: query, schema: { type: integer, minimum: 1, maximum: 2048, default: 100 } }
      responses:
        "200":
          description: One page, and the totals of all keys. See validators.md.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [count, balance, duties, validators]
                    properties:
                      count: { $ref: "#/components/schemas/Uint64" }
                      balance: { $ref: "#/components/schemas/Uint64" }
                      duties: { $ref: "#/components/schemas/DutyCounts" }
                      validators: { type: array, items: { $ref: "#/components/schemas/LocalValidator" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/rules:
    get:
      operationId: getRules
      summary: A state's chain version and parameters, and the node's schedule of upgrades
      parameters:
        - { $ref: "#/components/parameters/StateId" }
      responses:
        "200":
          description: See upgrading.md.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required:
                      - version
                      - upgrade_epoch
                      - ledger_epoch
                      - schedule_digest
                      - parameters
                      - trust_period_epochs
                      - upgrades
                    properties:
                      version: { $ref: "#/components/schemas/Uint64" }
                      upgrade_epoch: { $ref: "#/components/schemas/Uint64" }
                      ledger_epoch: { $ref: "#/components/schemas/Uint64" }
                      schedule_digest: { $ref: "#/components/schemas/Root" }
                      parameters:
                        type: object
                        additionalProperties: { $ref: "#/components/schemas/Uint64" }
                      trust_period_epochs: { $ref: "#/components/schemas/Uint64" }
                      upgrades:
                        type: array
                        items:
                          type: object
                          required: [epoch, digest]
                          properties:
                            epoch: { $ref: "#/components/schemas/Uint64" }
                            digest: { $ref: "#/components/schemas/Root" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/light_client/rules/{block_root}:
    get:
      operationId: getRulesProof
      summary: Proves the clock and the trust period of a finalized checkpoint
      parameters:
        - { name: block_root, in: path, required: true, schema: { $ref: "#/components/schemas/Root" } }
      responses:
        "200":
          description: The root of state field 8, and its branch to the block's state root.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [field_root, branch]
                    properties:
                      field_root: { $ref: "#/components/schemas/Root" }
                      branch: { type: array, items: { $ref: "#/components/schemas/Root" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/checkpoint:
    get:
      operationId: getCheckpoint
      summary: The finalized checkpoint with its block and state, from which a node can join
      responses:
        "200":
          description: An anchor file without the public keys of genesis.
          headers:
            Cassowary-Checksum:
              description: The SHA-256 hash of the body.
              required: true
              schema: { $ref: "#/components/schemas/Root" }
          content:
            application/octet-stream: {}
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/builder/parents/{slot}:
    get:
      operationId: getBidParents
      summary: The branches that the proposer of a slot may extend
      parameters:
        - name: slot
          in: path
          required: true
          description: The current slot or one of the next two.
          schema: { $ref: "#/components/schemas/Uint64" }
      responses:
        "200":
          description: The parent fields of each bid to make.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      required: [parent_block_root, parent_payload_hash]
                      properties:
                        parent_block_root: { $ref: "#/components/schemas/Root" }
                        parent_payload_hash: { $ref: "#/components/schemas/Root" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/builder/terms/{slot}:
    get:
      operationId: getBuilderTerms
      summary: What a builder's bid for a slot must satisfy, by the node's head
      parameters:
        - name: slot
          in: path
          required: true
          schema: { $ref: "#/components/schemas/Uint64" }
        - name: public_key
          in: query
          required: true
          schema: { type: string, pattern: "^0x[0-9a-fA-F]{96}$" }
      responses:
        "200":
          description: The builder is null unless the key is that of a builder that may bid.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [builder, max_payload_bytes]
                    properties:
                      max_payload_bytes: { $ref: "#/components/schemas/Uint64" }
                      builder:
                        type: [object, "null"]
                        required: [index, max_bid_value]
                        properties:
                          index: { $ref: "#/components/schemas/Uint64" }
                          max_bid_value: { $ref: "#/components/schemas/Uint64" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/builder/sealed_payloads:
    post:
      operationId: submitSealedPayload
      summary: Spreads an encrypted payload before its reveal
      requestBody:
        required: true
        description: A SignedPayloadSeal in SSZ, followed by the ciphertext. docs/payloads.md has the layout.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The seal is valid.
        "413": { description: The body exceeds its limit. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/builder/seal_keys:
    post:
      operationId: submitSealKey
      summary: Reveals a sealed payload
      requestBody:
        required: true
        description: A SealKey in SSZ or JSON. docs/payloads.md has the layout.
        content:
          application/octet-stream: {}
          application/json: {}
      responses:
        "200":
          description: The node stores the payload.
        "415": { description: The body is neither SSZ nor JSON. }
        "413": { description: The body exceeds its limit. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/accounts/{public_key}:
    get:
      operationId: getAccount
      summary: An account's balance and next nonce
      parameters:
        - { $ref: "#/components/parameters/AccountKey" }
        - { $ref: "#/components/parameters/StateId" }
      responses:
        "200":
          description: It is from the selected state.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: { type: boolean }
                  finalized: { type: boolean }
                  data: { $ref: "#/components/schemas/Account" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/NotInLedger" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/accounts/{public_key}/proof:
    get:
      operationId: getAccountProof
      summary: An account with its branches to the state root
      parameters:
        - { $ref: "#/components/parameters/AccountKey" }
        - { $ref: "#/components/parameters/StateId" }
      responses:
        "200":
          description: It is from the selected state.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: { type: boolean }
                  finalized: { type: boolean }
                  data: { $ref: "#/components/schemas/AccountProof" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/NotInLedger" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/registrations/{public_key}:
    get:
      operationId: getRegistration
      summary: The index and owner of a validator or builder, with branches to the state root
      parameters:
        - { $ref: "#/components/parameters/AccountKey" }
        - { name: role, in: query, required: true, schema: { enum: [validator, builder] } }
        - { $ref: "#/components/parameters/StateId" }
      responses:
        "200":
          description: data is null if the selected state lacks the key or has chain version 1.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: { type: boolean }
                  finalized: { type: boolean }
                  data:
                    type: [object, "null"]
                    required: [index, owner, key_branch, owners_chunk, owners_branch, owner_key_branch]
                    properties:
                      index: { $ref: "#/components/schemas/Uint64" }
                      owner: { type: [string, "null"] }
                      key_branch: { $ref: "#/components/schemas/Branch" }
                      owners_chunk: { $ref: "#/components/schemas/Root" }
                      owners_branch: { $ref: "#/components/schemas/Branch" }
                      owner_key_branch: { $ref: "#/components/schemas/Branch" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/supply:
    get:
      operationId: getSupply
      summary: Where all money is, and where it came from
      parameters:
        - { $ref: "#/components/parameters/StateId" }
      responses:
        "200":
          description: It is from the selected state.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: { type: boolean }
                  finalized: { type: boolean }
                  data: { $ref: "#/components/schemas/Supply" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "404": { $ref: "#/components/responses/NotInLedger" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
  /cassowary/v1/operations:
    post:
      operationId: submitOperation
      summary: Pools and publishes a transfer, deposit, registration, top-up, exit or owner change
      requestBody:
        required: true
        description: A SignedOperation in SSZ or JSON. docs/staking.md has an example.
        content:
          application/octet-stream: {}
          application/json: {}
      responses:
        "200":
          description: The operation is in the node's pool. That does not promise its inclusion.
        "415": { description: The body is neither SSZ nor JSON. }
        "413": { description: The body exceeds its limit. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "503": { $ref: "#/components/responses/Unavailable" }
components:
  parameters:
    AccountKey:
      name: public_key
      in: path
      required: true
      schema: { type: string, pattern: "^(0[xX])?[0-9a-fA-F]{96}$" }
    StateId:
      name: state_id
      in: query
      description: head, which is the default, or finalized; or the slot or the state root of either.
      schema: { type: string }
    TrustedRoot:
      name: trusted_root
      in: query
      description: A finalized checkpoint's block root, after every requested slot. Default is the latest.
      schema: { $ref: "#/components/schemas/Root" }
  responses:
    BadRequest:
      description: A parameter is malformed or out of range.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    NotFound:
      description: The trusted root is provably no checkpoint.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    NotInLedger:
      description: The state has chain version 1, or has no such account.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Gone:
      description: The node does not keep the data. No retry at this node will get it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unavailable:
      description: The node has not yet verified the data, or is busy.
      headers: { Retry-After: { required: true, schema: { type: integer } } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
  schemas:
    Uint64: { type: string, pattern: "^[0-9]{1,20}$" }
    Root: { type: string, pattern: "^0x[0-9a-fA-F]{64}$" }
    Branch:
      description: Sibling nodes from the leaf up. The client computes the position.
      type: array
      items: { $ref: "#/components/schemas/Root" }
    Account:
      type: object
      required: [balance, nonce]
      properties:
        balance: { $ref: "#/components/schemas/Uint64" }
        nonce: { $ref: "#/components/schemas/Uint64" }
    AccountProof:
      type: object
      required: [index, account, key_branch, account_branch, state_branch]
      properties:
        index: { $ref: "#/components/schemas/Uint64" }
        account: { $ref: "#/components/schemas/Account" }
        key_branch: { $ref: "#/components/schemas/Branch" }
        account_branch: { $ref: "#/components/schemas/Branch" }
        state_branch: { $ref: "#/components/schemas/Branch" }
    Supply:
      description: >-
        In Gwei. total is accounts + validators + builders + deposits + escrow, and equals
        genesis + allocations + rewards - penalties.
      type: object
      required:
        [slot, total, accounts, validators, builders, deposits, escrow,
         genesis, allocations, rewards, penalties]
      properties:
        slot: { $ref: "#/components/schemas/Uint64" }
        total: { $ref: "#/components/schemas/Uint64" }
        accounts: { $ref: "#/components/schemas/Uint64" }
        validators: { $ref: "#/components/schemas/Uint64" }
        builders: { $ref: "#/components/schemas/Uint64" }
        deposits: { $ref: "#/components/schemas/Uint64" }
        escrow: { $ref: "#/components/schemas/Uint64" }
        genesis: { $ref: "#/components/schemas/Uint64" }
        allocations: { $ref: "#/components/schemas/Uint64" }
        rewards: { $ref: "#/components/schemas/Uint64" }
        penalties: { $ref: "#/components/schemas/Uint64" }
    Error:
      type: object
      required: [code, message]
      properties:
        code: { type: integer }
        message: { type: string }
    OptionalUint64:
      oneOf: [{ $ref: "#/components/schemas/Uint64" }, { type: "null" }]
    OptionalCheckpoint:
      type: [object, "null"]
      required: [epoch, root]
      properties:
        epoch: { $ref: "#/components/schemas/Uint64" }
        root: { $ref: "#/components/schemas/Root" }
    Status:
      description: "`view_slot`, `view_digest`, `head`, `justified` and `finalized` are null while `synced` is false."
      type: object
      required:
        [synced, readiness, clock_slot, view_slot, view_digest, head, justified, finalized, stored_finalized,
         history, validators, signature_scheme, signatures_forgeable, peer_count]
      properties:
        synced:
          description: Whether the node reports a head. For its health, read `readiness.state`.
          type: boolean
        readiness:
          type: object
          required: [state, description, wait_reason, seen_stake, total_stake]
          properties:
            state: { enum: [waiting_for_checkpoint, catching_up, isolated, stalled, synced] }
            description: { description: "The cause of `state`, for people.", type: string }
            wait_reason:
              description: The identifier of the condition that a node without a head waits for.
              type: [string, "null"]
            seen_stake:
              description: The stake whose recent signatures the node has verified, in Gwei, while that is too little.
              $ref: "#/components/schemas/OptionalUint64"
            total_stake: { $ref: "#/components/schemas/OptionalUint64" }
        clock_slot: { $ref: "#/components/schemas/Uint64" }
        view_slot: { $ref: "#/components/schemas/OptionalUint64" }
        view_digest:
          description: The hash of fork choice's inputs. Nodes with equal digests have equal heads.
          oneOf: [{ $ref: "#/components/schemas/Root" }, { type: "null" }]
        head:
          type: [object, "null"]
          required: [root, slot, payload_status]
          properties:
            root: { $ref: "#/components/schemas/Root" }
            slot: { $ref: "#/components/schemas/Uint64" }
            payload_status: { enum: [empty, full] }
        justified: { $ref: "#/components/schemas/OptionalCheckpoint" }
        finalized: { $ref: "#/components/schemas/OptionalCheckpoint" }
        stored_finalized: { $ref: "#/components/schemas/OptionalCheckpoint" }
        history:
          type: object
          required: [complete, blocks_complete, verified_ranges, verified_slot_count, anchor_slot, backfill,
                     share, share_complete, segments, disk]
          properties:
            share:
              description: The decimal fraction of old blocks and payloads that the node keeps.
              type: string
            share_complete:
              description: Whether the node is current, and stores the recent blocks and the share of its keys' stake.
              type: boolean
            segments:
              type: object
              required: [share_count, stored_count, missing_count, surplus_count]
              properties:
                share_count: { description: Finalized segments of the share., $ref: "#/components/schemas/Uint64" }
                stored_count: { description: Those that are stored whole., $ref: "#/components/schemas/Uint64" }
                missing_count: { description: Segments that are being fetched., $ref: "#/components/schemas/Uint64" }
                surplus_count:
                  description: Segments that are deleted once other nodes keep them.
                  $ref: "#/components/schemas/Uint64"
            disk:
              description: The volume of the history directory. It is null before the node has a checkpoint.
              type: [object, "null"]
              required: [available_bytes, reserve_bytes, bytes_per_day, remaining_days, growth_measured, at_reserve]
              properties:
                available_bytes: { $ref: "#/components/schemas/Uint64" }
                reserve_bytes: { $ref: "#/components/schemas/Uint64" }
                bytes_per_day: { $ref: "#/components/schemas/Uint64" }
                remaining_days: { description: Whole days until the reserve., $ref: "#/components/schemas/Uint64" }
                growth_measured: { description: The rate covers three hours. Until then the forecast is unreliable., type: boolean }
                at_reserve: { type: boolean }
            complete:
              description: No record, period record or recent payload is missing, nor a required block that the node had.
              type: boolean
            blocks_complete:
              description: Every record and every block that the node should keep is stored. Payloads do not count.
              type: boolean
            verified_ranges:
              description: The first and last slot of each range, both inclusive.
              type: array
              items: { type: array, minItems: 2, maxItems: 2, items: { $ref: "#/components/schemas/Uint64" } }
            verified_slot_count: { $ref: "#/components/schemas/Uint64" }
            anchor_slot:
              description: The slot of the block that history is proven against.
              $ref: "#/components/schemas/OptionalUint64"
            backfill:
              type: object
              required:
                [missing_chunk_count, missing_period_count, missing_payload_count, downloaded_bytes, has_source,
                 bytes_per_second, remaining_seconds, missing_block_chunk_count]
              properties:
                missing_chunk_count: { $ref: "#/components/schemas/Uint64" }
                missing_block_chunk_count:
                  description: The chunks whose records are stored, and whose recent blocks or share are not.
                  $ref: "#/components/schemas/Uint64"
                missing_period_count: { $ref: "#/components/schemas/Uint64" }
                missing_payload_count:
                  description: Counts only the payloads of verified slots.
                  $ref: "#/components/schemas/Uint64"
                downloaded_bytes: { description: Since the process started., $ref: "#/components/schemas/Uint64" }
                bytes_per_second:
                  description: The rate of the last 20 s. It is 0 while nothing arrives.
                  $ref: "#/components/schemas/Uint64"
                has_source: { description: Whether a connected peer offers any missing item., type: boolean }
                remaining_seconds: { $ref: "#/components/schemas/OptionalUint64" }
        validators:
          description: The validators whose keys the node holds.
          type: object
          required: [count, not_signing_count, reason, description]
          properties:
            count: { $ref: "#/components/schemas/Uint64" }
            not_signing_count: { $ref: "#/components/schemas/Uint64" }
            reason: { description: The identifier of the most urgent reason for not signing., type: [string, "null"] }
            description: { type: [string, "null"] }
        signature_scheme: { enum: [stand-in, bls] }
        signatures_forgeable: { type: boolean }
        peer_count: { $ref: "#/components/schemas/Uint64" }
    Header:
      type: object
      required: [slot, proposer_index, parent_root, state_root, body_root]
      properties:
        slot: { $ref: "#/components/schemas/Uint64" }
        proposer_index: { $ref: "#/components/schemas/Uint64" }
        parent_root: { $ref: "#/components/schemas/Root" }
        state_root: { $ref: "#/components/schemas/Root" }
        body_root: { $ref: "#/components/schemas/Root" }
    Bid:
      type: object
      required: [parent_block_root, parent_payload_hash, payload_hash, slot, builder_index, value]
      properties:
        parent_block_root: { $ref: "#/components/schemas/Root" }
        parent_payload_hash: { $ref: "#/components/schemas/Root" }
        payload_hash: { $ref: "#/components/schemas/Root" }
        slot: { $ref: "#/components/schemas/Uint64" }
        builder_index: { $ref: "#/components/schemas/Uint64" }
        value: { $ref: "#/components/schemas/Uint64" }
    HistoryRecord:
      description: >
        `header` is the last block at or before `slot`, and `branch` leads from its root to
        `trusted_header.state_root`. `payload_included` and `block` are absent for a skipped slot.
      type: object
      required: [slot, header, branch, trusted_header]
      properties:
        slot: { $ref: "#/components/schemas/Uint64" }
        header: { $ref: "#/components/schemas/Header" }
        branch: { $ref: "#/components/schemas/Branch" }
        trusted_header: { $ref: "#/components/schemas/Header" }
        payload_included: { type: boolean }
        block:
          description: Body fields with their branches to `header.body_root`.
          type: object
          required: [bid, bid_branch, sync_aggregate, sync_aggregate_branch, child]
          properties:
            bid: { $ref: "#/components/schemas/Bid" }
            bid_branch: { $ref: "#/components/schemas/Branch" }
            sync_aggregate:
              type: object
              required: [sync_committee_bits, sync_committee_signature]
              properties:
                sync_committee_bits: { type: string, pattern: "^0x[0-9a-f]{128}$" }
                sync_committee_signature: { type: string, pattern: "^0x[0-9a-f]{192}$" }
            sync_aggregate_branch: { $ref: "#/components/schemas/Branch" }
            child:
              description: >
                The finalized child, whose bid decides `payload_included`. Its `branch` ends at a node
                of the record's own branch, and is empty if the child is the trusted block.
              type: object
              required: [header, branch, bid, bid_branch]
              properties:
                header: { $ref: "#/components/schemas/Header" }
                branch: { $ref: "#/components/schemas/Branch" }
                bid: { $ref: "#/components/schemas/Bid" }
                bid_branch: { $ref: "#/components/schemas/Branch" }
    Outcomes:
      type: object
      required: [included, missed]
      properties:
        included: { $ref: "#/components/schemas/Uint64" }
        missed: { $ref: "#/components/schemas/Uint64" }
    DutyCounts:
      description: From the epoch before the node's first keys, or since a later key's arrival. Amounts are in Gwei.
      type: object
      required: [votes, blocks, sync_votes, rewards, penalties]
      properties:
        votes: { $ref: "#/components/schemas/Outcomes" }
        blocks: { $ref: "#/components/schemas/Outcomes" }
        sync_votes: { $ref: "#/components/schemas/Outcomes" }
        rewards: { $ref: "#/components/schemas/Uint64" }
        penalties: { $ref: "#/components/schemas/Uint64" }
    LocalValidator:
      description: A key without a validator index has the status `unknown`, and only the required fields.
      type: object
      required: [pubkey, status]
      properties:
        pubkey: { type: string, pattern: "^0x[0-9a-f]{96}$" }
        status: { type: string }
        index: { $ref: "#/components/schemas/Uint64" }
        balance: { $ref: "#/components/schemas/Uint64" }
        duplicate: { type: boolean }
        duties: { $ref: "#/components/schemas/DutyCounts" }
    Peer:
      type: object
      required: [peer_id, address, direction, score, protected, history]
      properties:
        peer_id: { type: string }
        address: { type: string }
        direction: { enum: [inbound, outbound] }
        score: { type: string, pattern: "^-?[0-9]{1,3}$", description: From -100 to 100. }
        protected: { type: boolean }
        history: { enum: [recent, partial, complete] }
    Ban:
      type: object
      required: [peer_id, address, reason, banned_at, expires_at]
      properties:
        peer_id: { type: string }
        address: { description: The address from which the peer was last connected., type: [string, "null"] }
        banned_at: { description: Unix time in seconds., $ref: "#/components/schemas/Uint64" }
        reason: { type: string }
        expires_at: { description: Unix time in seconds., $ref: "#/components/schemas/Uint64" }
