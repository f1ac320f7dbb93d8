# Journal

Each entry has one design decision, review or [bug](#bugs): the problem, the options with their measurements, and what failed.
Its figures are those of the code at the time. [performance.md](../docs/performance.md) has the current ones.

## Structure and chain

- [architecture](architecture.md): Where the sans-IO boundary runs
- [state-layout](state-layout.md): A state layout in which a block changes few bytes
- [state-cost](state-cost.md): The cost of the state transition and the generator
- [state-regeneration](state-regeneration.md): Which states stay in memory, and what peers can make a node compute
- [signatures](signatures.md): BLS, batch verification and proofs of possession
- [fork-choice-rule](fork-choice-rule.md): Departures from Gloas that make the head a function of the messages
- [fork-choice-structure](fork-choice-structure.md): The data structure of fork choice
- [vote-aggregation](vote-aggregation.md): Vote aggregation and the pools
- [signing-record](signing-record.md): Slashing protection with one small record
- [sync](sync.md): One mechanism for repair and catching up; the start-up gate
- [fork-allowance](fork-allowance.md): Fork blocks that votes endorse
- [readiness](readiness.md): Readiness from evidence of stake
- [clock-lag](clock-lag.md): A restore on a slightly slow clock
- [quick-restart](quick-restart.md): A quick restart from a backup
- [forward-sync](forward-sync.md): Forward sync on all cores
- [network-outage](network-outage.md): Surviving a long outage
- [builder-exclusion](builder-exclusion.md): Builders that never reveal
- [churn](churn.md): The queues of deposits, activations and exits
- [ledger-state](ledger-state.md): The state and the operations of chain version 2
- [majority-rule](majority-rule.md): The majority rule
- [open-registry](open-registry.md): The open registry outside the state
- [paid-bids](paid-bids.md): Paid bids
- [recovery](recovery.md): Restarts by a marker, a fence and a quorum
- [trust-period](trust-period.md): The trust period
- [evidence-age](evidence-age.md): Every place that renews trust or readiness, and when each expires
- [upgrades](upgrades.md): Scheduled upgrades
- [state-archive](state-archive.md): The state archive
- [key-hints](key-hints.md): Key hints
- [nonce](nonce.md): Nonces through a graph of hashes
- [verified-signatures](verified-signatures.md): Verifying no signature twice
- [parent-signature](parent-signature.md): A block commits to its parent's signature
- [compact-evidence](compact-evidence.md): Slashing evidence in a tenth of its size
- [covered-blocks](covered-blocks.md): Forward sync with covered blocks
- [large-registry](large-registry.md): A registry of millions
- [vote-jobs](vote-jobs.md): Votes are verified in jobs
- [engine](engine.md): The connector to an execution client
- [false-invalid](false-invalid.md): A false `INVALID` and finality
- [where-the-time-goes](where-the-time-goes.md): Where the time goes at the production load
- [pushing-the-limits](pushing-the-limits.md): Pushing one machine until it breaks
- [flood-cost](flood-cost.md): The CPU time of floods
- [hand-written-parts](hand-written-parts.md): Hand-written parts that crates have replaced
- [epoch-transition](epoch-transition.md): The epoch transition with compressed balances
- [full-blocks](full-blocks.md): Full blocks with a large registry

## Storage and history

- [chain-store](chain-store.md): A log, and finality without a state write
- [unfinalized-memory](unfinalized-memory.md): Memory without finality, and the scratch file
- [disk-damage](disk-damage.md): Recovery from damaged files and unreadable disk blocks
- [chunk-format](chunk-format.md): The chunk encoding and its verification speed
- [history-store](history-store.md): Durable history that is provable against any checkpoint
- [checkpoint-serving](checkpoint-serving.md): Serving old checkpoint states
- [swarm](swarm.md): Backfill as a swarm, among hostile peers
- [history-credit](history-credit.md): Equal progress in a mass join
- [backfill-speed](backfill-speed.md): One joiner's CPU time
- [history-pacing](history-pacing.md): Pacing history on real links
- [disk-jobs](disk-jobs.md): Fsyncs off the head thread
- [authenticated-log](authenticated-log.md): A log that one scan can trust
- [payload-store](payload-store.md): One place for a payload
- [history-parts](history-parts.md): Parts, records and one manifest
- [archive-files](archive-files.md): Archive files
- [reads-on-demand](reads-on-demand.md): Reads on demand
- [records](records.md): Joining from records
- [request-tracker](request-tracker.md): One request tracker for all downloads
- [shares](shares.md): Shares: when a default may delete
- [table-or-redb](table-or-redb.md): The chain store's table, or `redb`
- [checkpoint-spans](checkpoint-spans.md): Joiners share a base state
- [joiner-cost](joiner-cost.md): A joiner's CPU time and memory at the production load

## Network and node

- [network](network.md): Admission, discovery and transfer speed
- [dissemination](dissemination.md): A relay instead of gossipsub; pacing of history transfers
- [gossipsub](gossipsub.md): What gossipsub and multistream-select really do, and the bounds around them
- [live-path](live-path.md): Large payloads and CPU time per slot
- [small-node](small-node.md): A following node's memory and CPU time
- [api](api.md): Serving clients without delaying the head
- [bounds](bounds.md): Bounds under floods; the fuzzing runs
- [quic](quic.md): QUIC in place of TCP
- [uplink](uplink.md): Finding the uplink's rate
- [wakeups](wakeups.md): Packets that wake nobody
- [follower-cost](follower-cost.md): A follower's CPU time at the production load, and our own curve arithmetic as the path not taken
- [peers](peers.md): One record for each peer
- [block-relay](block-relay.md): Blocks and keys on home links
- [stripes](stripes.md): Striped and sealed payloads
- [stripe-repair](stripe-repair.md): Repairing late stripes
- [route-frames](route-frames.md): The cost of keeping trees
- [vote-collection](vote-collection.md): Collecting PTC votes and sync votes
- [relay-load](relay-load.md): The relay's load, in a quiet slot and in a heal
- [overload](overload.md): Timeouts under overload
- [client-answers](client-answers.md): What a node may tell clients and operators
- [routes](routes.md): Routes that delayed the head or each other
- [public-clients](public-clients.md): Light clients and builders outside loopback
- [builder-machine](builder-machine.md): The builder as a state machine
- [operation-pool](operation-pool.md): The operation pool
- [publisher-trust](publisher-trust.md): What a publisher and a light client take from a node
- [wallet](wallet.md): The wallet
- [holder-lookup](holder-lookup.md): Finding the holders of a segment, and copies against erasure coding
- [key-management](key-management.md): Keystores, histories and changes of keys
- [rewards](rewards.md): Rewards and missed duties
- [signer](signer.md): A signer that serves several nodes
- [shared-queues](shared-queues.md): A large payload behind a queue that many nodes share

## Tests and reviews

- [baseline](baseline.md): The first complete version, which later ones are timed against
- [scale-runs](scale-runs.md): From 200 to 6,000 nodes on separate machines
- [simulator](simulator.md): The simulator, its long runs and the bugs that it found
- [fault-testing](fault-testing.md): Fault testing on real processes
- [hostile-builders](hostile-builders.md): Hostile builders and the tail, on processes
- [outside-clients](outside-clients.md): Testing with Lodestar and other outside clients
- [independent-check](independent-check.md): A check of the promises with a separate client
- [review](review.md): Assumptions about libraries and the file system; the code's structure
- [checker-outcomes](checker-outcomes.md): A checker that cannot pass by accident
- [link-emulation](link-emulation.md): Links in scenarios
- [simulated-links](simulated-links.md): The real network core in the simulator
- [simulated-restores](simulated-restores.md): Simulating restores of several nodes
- [cost-of-0.5.0](cost-of-0.5.0.md): The main job, timed against 0.4.0
- [figures-0.3.0](figures-0.3.0.md): The figures of release 0.3.0
- [figures-0.4.0](figures-0.4.0.md): The network figures of release 0.4.0
- [cost-of-0.6.0](cost-of-0.6.0.md): What the redesigns of 0.6.0 cost in the shipped scenarios

## Bugs

Independent tests found those with an F, and a review of the project's own records those with a K. All are model-labelled.

- [F1](bugs/F1-fork-history-stays-verified.md): a fork's history stayed verified under a new checkpoint
- [F2](bugs/F2-history-slots-deletes-payloads.md): `--history-slots` deleted retained payloads
- [F3](bugs/F3-builder-counts-equal-payloads.md): The builder counted the equal payloads of others as its own
- [F4](bugs/F4-builder-believes-foreign-node.md): A node of another network made the builder publish payloads again
- [F5](bugs/F5-builder-clock-correction.md): A corrected clock made the builder publish payloads again, or stop
- [F6](bugs/F6-early-messages-block-head-thread.md): early messages of a peer without keys block the head thread
- [F7](bugs/F7-repeated-bid-blocks-head-thread.md): copies of one early bid block the head thread
- [F8](bugs/F8-header-of-one-signer.md): The light client printed a header of one signer
- [F9](bugs/F9-proof-cache-across-anchors.md): a cached checkpoint gave branches that did not verify
- [F10](bugs/F10-verify-passes-without-manifest.md): `history verify` passed without a manifest
- [F11](bugs/F11-excluded-payload-is-finalized.md): An excluded payload was served as finalized
- [F12](bugs/F12-head-freezes-at-finalized-block.md): the head freezes at the finalized block after an interrupted catch-up
- [F13](bugs/F13-sync-vote-bans-honest-node.md): sync votes get an honest node banned after a partition of over a period
- [F14](bugs/F14-stream-keeps-its-buffer.md): an open stream keeps memory that no limit counts
- [F15](bugs/F15-records-fill-event-queue.md): empty records fill the transport's event queue
- [F16](bugs/F16-unacknowledged-packets.md): a peer that acknowledges only old packets grows a node's memory
- [F17](bugs/F17-restore-after-reorg.md): one restored node reverts finality beside healthy peers
- [F18](bugs/F18-quick-restart-never-expires.md): a node with an old data directory answers before it has caught up
- [F19](bugs/F19-failing-replay-is-never-refused.md): a restored node waited without end for a replay that could not succeed
- [F20](bugs/F20-keys-without-record-at-launch.md): keys without a signing record never start a new network
- [F21](bugs/F21-downgrade-halts-finality.md): the documented downgrade ends finality
- [F22](bugs/F22-partial-write-blocks-stream.md): one lost packet blocks all later shards to a peer
- [F23](bugs/F23-black-hole-lowers-uplink-rate.md): after a path-MTU black hole, a node paces itself at 32 kB/s
- [F24](bugs/F24-lossy-peers-lower-uplink-rate.md): lossy peers throttle a node for all its peers
- [F25](bugs/F25-interrupted-handshake.md): an interrupted handshake delays the heal
- [F26](bugs/F26-heal-after-majority-outage.md): a heal after an outage of the majority takes 14 slots
- [F27](bugs/F27-sync-keeps-all-votes.md): a node that syncs an unfinalized chain keeps the votes of every block
- [F28](bugs/F28-silent-peers-starve-backfill.md): silent peers stopped the backfill of large payloads
- [F29](bugs/F29-slow-readers-block-uploads.md): slow readers made a holder refuse every large payload
- [F30](bugs/F30-lost-payload-blocks-its-group.md): one lost payload blocked the later ones of its group
- [F31](bugs/F31-history-slots-refuses-record.md): a node with `--history-slots` refused a verified record
- [F32](bugs/F32-joiner-lacks-old-forks.md): a joiner never fetches the forks behind its peers' 63 newest leaves
- [F33](bugs/F33-double-votes-in-fetched-blocks.md): double votes in blocks that arrive late are not slashed
- [F34](bugs/F34-flag-does-not-override-key.md): A flag did not override its config key
- [F35](bugs/F35-slot-ignores-expected-scheme.md): `--slot` ignored the expected signature scheme
- [F36](bugs/F36-usage-error-prints-url.md): A usage error printed a URL's path
- [F37](bugs/F37-payload-of-another-fork.md): The light client took another fork's payload for a forgery
- [F38](bugs/F38-false-signing-domain.md): A false genesis made the light client drop honest servers
- [F39](bugs/F39-builder-stalls-after-outage.md): The builder stalled after an outage of over 8,192 slots
- [F40](bugs/F40-builder-waits-for-paused-node.md): One paused node throttled the builder
- [F41](bugs/F41-light-client-slow-clock.md): A slow clock stopped the light client
- [F42](bugs/F42-client-progress-timeout.md): The clients timed out transfers that made progress
- [F42](bugs/F42-write-timeout-ignores-progress.md): A large payload never reached a client on a slow link
- [F43](bugs/F43-server-without-period-update.md): A node without backfill stopped the light client
- [F44](bugs/F44-event-stream-omits-events.md): An event stream omitted events and stayed open
- [F45](bugs/F45-optimistic-update-goes-back.md): The optimistic update's event went back
- [F46](bugs/F46-waiting-node-has-no-validators.md): A waiting node reported no validators
- [F47](bugs/F47-vote-metric-omits-missed-votes.md): The vote metric omitted missed votes
- [F48](bugs/F48-two-routes-share-a-queue.md): A flood of `validators` filled the queue of `validator_balances`
- [F49](bugs/F49-archived-envelope-gets-503.md): The envelope of an archived block got 503
- [F50](bugs/F50-errors-break-documented-form.md): Two errors lacked the documented form
- [F51](bugs/F51-builder-believes-false-finality.md): One lying server made the builder drop its payloads
- [F52](bugs/F52-network-from-checkpoint-freezes.md): a network that restarts from an exported checkpoint alone never advances its head
- [F53](bugs/F53-retired-checkpoint-url.md): A restored node exited on a retired checkpoint URL
- [F54](bugs/F54-checkpoint-url-stops-joiner.md): One failure of the checkpoint URL stopped a joiner
- [F55](bugs/F55-missing-join-chunk-stops-pruning.md): a join chunk that no peer had stopped the pruning of `chain/`
- [F56](bugs/F56-no-snapshot-after-rejoin.md): a node that rejoined could not serve its checkpoints
- [F57](bugs/F57-failed-export-destroys-file.md): A failed export destroyed the previous one
- [F58](bugs/F58-builder-exits-0-unpublished.md): The builder exited with 0 without publishing
- [F59](bugs/F59-config-error-prints-password.md): A config error printed a URL's password
- [F60](bugs/F60-devnet-passes-unrecorded-slots.md): `devnet` passed slots that it had not recorded
- [F61](bugs/F61-merge-blames-missing-host.md): `devnet-merge` blamed the nodes of a missing host
- [F62](bugs/F62-devnet-passes-without-attack.md): `devnet` passed although its hostile peer never attacked
- [F63](bugs/F63-light-client-exits-on-403.md): One 403 ended a running light client
- [F64](bugs/F64-shared-state-file.md): Light clients with one `--state` file failed
- [F65](bugs/F65-fatal-error-is-not-json.md): The cause of an exit was not JSON
- [F66](bugs/F66-page-hides-old-head.md): The example page showed an old head without a warning
- [F67](bugs/F67-page-names-wrong-cause.md): The example page named the wrong cause of a failure
- [F68](bugs/F68-remaining-time-is-wrong.md): the remaining time of a backfill did not fall steadily
- [F69](bugs/F69-stopped-pipeline-republishes.md): A stopped pipeline published its input again
- [F70](bugs/F70-builder-needs-missing-records.md): The builder never exited on a node that had just joined
- [F71](bugs/F71-two-inputs-count-one-payload.md): Two inputs of one key counted the same payload
- [F72](bugs/F72-forged-blocks-stall-head.md): peers without keys stall a head with forged blocks
- [F73](bugs/F73-damaged-block-hides-history.md): A damaged block in the chain store hid its copy in history
- [F74](bugs/F74-outside-kill-violates-vote-times.md): One outside kill failed a run with P7
- [F75](bugs/F75-second-outside-kill-unlisted.md): A second outside kill of a node was not listed
- [F76](bugs/F76-old-checkpoint-file-stops-node.md): The checkpoint file of the first join refused a later checkpoint
- [F77](bugs/F77-dangling-keys-link.md): a dangling `validator_keys.json` link gives a healthy node without validators
- [F78](bugs/F78-verify-as-root-locks-out-node.md): `history verify` as root left a file that the node could not open
- [F79](bugs/F79-log-lines-lost-uncounted.md): Log lines were lost without a count
- [F80](bugs/F80-builder-low-sync-participation.md): The builder waited silently while under two thirds of the sync committee signed
- [F81](bugs/F81-invented-blocks-fill-uplink.md): Invented blocks filled the builder's uplink
- [F82](bugs/F82-head-state-names-lower-finality.md): The head's state, named by slot or root, gave lower finality
- [F83](bugs/F83-two-nodes-with-one-key.md): two nodes with one `node_key` cut each other off
- [F84](bugs/F84-liveness-of-absent-validator.md): Liveness listed a validator that does not exist
- [F85](bugs/F85-finality-proven-by-old-fork.md): a lagging node never reaches the head if only an old fork proves its peers' finality
- [F86](bugs/F86-upload-limit-throttles-heal.md): `--upload-limit` throttled the heal of a partition
- [F87](bugs/F87-all-data-directories-lost.md): after the loss of all data directories, `--checkpoint-file` alone starts no node
- [F88](bugs/F88-finality-eight-slots-late.md): after a heal, finality is reported up to eight slots late
- [F89](bugs/F89-stopped-duplicate-signs-presence.md): a node that has stopped for duplicate keys still signs presence
- [F90](bugs/F90-restart-loop-raises-no-alert.md): A node in a restart loop raised no alert
- [F91](bugs/F91-install-accepts-readable-secret-keys.md): `keys install` accepted a secret keys file that others can read
- [F92](bugs/F92-headers-of-another-network.md): A lying server made the light client print another network's headers
- [F93](bugs/F93-stale-server-cancels-slow-one.md): A stale server beside a slow one stopped the light client
- [F94](bugs/F94-unproven-server-configuration.md): The light client relied on its servers' unproven configurations
- [F95](bugs/F95-export-changes-file-access.md): An export changed the owner and mode of its output
- [F96](bugs/F96-trickling-checkpoint-url-holds-joiner.md): A trickling checkpoint URL held a joiner
- [F97](bugs/F97-restored-node-surrounds-lost-votes.md): a node that is restored from files surrounds its lost votes
- [F98](bugs/F98-copy-of-record-without-stamp.md): a backup of release 0.4.0 that `cp -r` restores is not detected
- [F99](bugs/F99-all-validators-restored.md): all validators are restored while the only holder of the chain is cut off
- [F100](bugs/F100-moved-nodes-prolong-stall.md): moved nodes stay idle for two more epochs
- [F101](bugs/F101-commands-as-root.md): commands that root runs leave files that the node cannot open
- [F102](bugs/F102-two-slow-clocks.md): two nodes that share a slow clock still report old heads
- [F103](bugs/F103-late-launch.md): a late launch from copied keys directories waits while one node is absent
- [F104](bugs/F104-slow-fsync-separates-heads.md): with fsyncs of half a slot, a synced node never reports the others' head
- [F105](bugs/F105-read-of-damaged-block-drops-branch.md): a client's read of a damaged block makes a node drop its branch
- [F106](bugs/F106-partial-chunk-loses-its-link.md): a partial chunk left the verified ranges 8,192 slots after a short jump
- [F107](bugs/F107-one-key-two-state-directories.md): Two builders with one key counted the same payloads
- [F108](bugs/F108-partial-line-of-growing-input.md): `--keep-progress` published half a line
- [F109](bugs/F109-node-of-earlier-launch.md): A node of an earlier launch made the builder repeat its input
- [F110](bugs/F110-failed-sync-after-removal.md): A failed fsync after success made the restart publish again
- [F111](bugs/F111-rejoin-discards-chunk-suffix.md): a second join discarded the slots of the first join's chunk
- [F112](bugs/F112-damaged-chunk-suffix-is-ignored.md): a damaged chunk suffix was neither reported nor fetched again
- [F113](bugs/F113-payload-table-is-not-restored.md): a payload table with flipped bits was not restored
- [F114](bugs/F114-networks-with-one-domain.md): The light client printed headers of a network with the same key set
- [F115](bugs/F115-old-damage-is-never-repaired.md): damaged history outside `--history-slots` was never fetched again
- [F116](bugs/F116-false-clock-delays-polls.md): A spare server's false clock cut the light client to one line in 16 s
- [F117](bugs/F117-second-declared-fault.md): `devnet` failed a second declared fault of a node that a script had restarted
- [F118](bugs/F118-peers-end-slow-checkpoint-download.md): Peers' refusal ended a slow download of the checkpoint
- [F119](bugs/F119-export-drops-access-list.md): An export dropped the access control list of its output
- [F120](bugs/F120-full-head-returns-as-empty.md): after a restart of all nodes within one slot, the full head returns as empty
- [F121](bugs/F121-repair-at-heal-drops-branch.md): a damaged block that every peer holds makes a node drop its branch at a heal
- [F122](bugs/F122-lost-preamble-stops-node.md): a running node exits if the first sector of its log is lost
- [F123](bugs/F123-added-keys-surround-their-votes.md): keys that are added to a directory escape the rules for a lost record
- [F124](bugs/F124-boot-node-yields-to-copy.md): a pinned boot node yields its identity to a copy
- [F125](bugs/F125-many-nodes-with-one-key.md): four or more nodes with one key never notice each other
- [F126](bugs/F126-copy-advertises-boot-address.md): a boot node yields to a copy that advertises its address
- [F127](bugs/F127-copies-finalize-second-chain.md): copies of 96% of the stake finalize a chain that conflicts with an intact node's
- [F128](bugs/F128-upgraded-follower-is-silent.md): a follower that joined in a stall is silent after an upgrade
- [F129](bugs/F129-wiped-node-is-intact-on-stale-chain.md): a node that lost its data counts as intact on a stale chain
- [F130](bugs/F130-retired-url-blocks-fallback.md): A retired checkpoint URL kept a wiped node from its fallback
- [F131](bugs/F131-moved-boot-node-keeps-temporary-identity.md): a moved boot node never takes its pinned identity back
- [F132](bugs/F132-slow-clock-delays-light-client-in-stall.md): In a stall, a spare server's slow clock delayed the light client
- [F133](bugs/F133-export-inherits-default-access-list.md): An export gave its output the directory's default access control list
- [F140](bugs/F140-restored-supermajority-waits.md): two thirds of the stake that are restored after a long outage wait for the operator
- [F141](bugs/F141-lost-vote-on-node-without-stake.md): moved keys surround a vote that only their former node holds
- [F142](bugs/F142-contact-skips-lost-finality.md): a restored node that was in contact in its start epoch reverts finality
- [F143](bugs/F143-waiver-reports-older-head.md): `--waive-evidence` reports an older head
- [F144](bugs/F144-late-launch-with-all-stake.md): a late launch from copied keys directories waits although all stake signs
- [F145](bugs/F145-accept-copy-on-parent-directory.md): `keys accept-copy` accepts a directory that is no keys directory
- [F146](bugs/F146-clock-lead-over-an-epoch.md): a clock that leads by over 32 slots since the launch never stops its node
- [F147](bugs/F147-moved-keys-are-own-evidence.md): keys that move to a stale, cut-off node finalize a second chain
- [F148](bugs/F148-copy-without-last-current.md): a backup of release 0.3.0 that `cp -r` restores is not detected
- [F149](bugs/F149-restore-after-leak.md): a node that is restored after an inactivity leak reverts finality
- [F150](bugs/F150-edited-slot-times.md): an edited `genesis_time` or `slot_duration_ms` halts a network
- [F151](bugs/F151-impossible-finality-delays-start.md): a claim of impossible finality delays a start
- [F152](bugs/F152-trickling-peers-hold-probes.md): trickling peers keep a new source from getting a request
- [F153](bugs/F153-late-peers-delay-loss-repair.md): peers that acknowledge late delay the repair of losses to all others
- [F160](bugs/F160-restart-of-fork-choice-loses-votes.md): a restart of fork choice loses votes, and the head differs
- [F161](bugs/F161-inherited-directory-lock.md): a test finds its own directory in use by another process
- [F162](bugs/F162-checker-refuses-chunk-suffix.md): the simulator reports a right answer of a chunk suffix as a violation of P4
- [F163](bugs/F163-own-block-on-gossip-budget.md): a node drops its own proposal while the gossip budget is used up
- [F164](bugs/F164-damaged-header-hides-finality.md): a damaged header of an archived record stops the only node that has finalized
- [F168](bugs/F168-fork-choice-dump-of-anchor.md): `/eth/v2/debug/fork_choice` gives a false parent and finality for the finalized block
- [F169](bugs/F169-finality-of-unconnected-block.md): heads stay apart once nobody holds the payloads of a finalized chain
- [F170](bugs/F170-false-slots-flood-a-server.md): In a stall, one server's false slots made the light client flood another
- [F171](bugs/F171-url-in-another-option.md): A URL that was given to the wrong option was logged with its password
- [F173](bugs/F173-checker-excuses.md): The devnet checker misjudged a replaced disk and a long pause
- [F174](bugs/F174-slow-clock-leaves-healthy-server.md): With a slow clock, the light client left a healthy server for a hanging one
- [F176](bugs/F176-page-hides-failed-update.md): The example page hid a failed request for a period's update
- [F177](bugs/F177-update-without-period-finality.md): A period's update without finality in that period stopped builders and light clients
- [F178](bugs/F178-404-disables-timeout.md): A 404 disabled the light client's `--timeout`
- [F179](bugs/F179-clock-periods-behind.md): A clock that was over a period slow stopped the light client
- [F180](bugs/F180-outage-leaves-payload-gap.md): a node with `--history-slots` never fetched the payloads of its own outage
- [F181](bugs/F181-proof-needs-unrequested-chunk.md): during backfill, a verified slot got 503 against an older checkpoint
- [F182](bugs/F182-lost-manifest-is-not-fetched.md): with `--history-slots`, a lost manifest and a suffix's damaged payload were never replaced
- [F183](bugs/F183-full-disk-blocks-lower-retention.md): on a full disk, an upgraded node could not lower its retention
- [F184](bugs/F184-first-period-loses-bootstraps.md): a node with `--history-slots 0` lost the bootstraps of its first period
- [F185](bugs/F185-verify-fails-on-subdirectory.md): `history verify` failed on a volume's `lost+found`
- [F186](bugs/F186-damaged-retained-anchor.md): a damaged retained anchor was neither reported nor replaced
- [F187](bugs/F187-rejoin-loses-suffix-records.md): a distant rejoin lost the records of an earlier chunk suffix
- [F188](bugs/F188-corrected-clock-skips-evidence.md): a cut-off node reports after a restart on a fast clock that is soon corrected
- [F189](bugs/F189-moved-keys-pass-for-a-launch.md): keys that move to a cut-off standby can start a second chain
- [F190](bugs/F190-late-launch-misses-a-node.md): a late launch with all stake can leave the larger node waiting
- [F191](bugs/F191-peers-lack-missed-blocks.md): a node stays on its fork if no peer has the blocks that it missed
- [F192](bugs/F192-skipped-slots-before-first-chunk.md): skipped slots before a node's first chunk hid its older checkpoints
- [F193](bugs/F193-payload-of-the-join-block.md): a joiner without backfill lacks the payload of its checkpoint block (breaks no promise)
- [F194](bugs/F194-old-summary-doubles-blocks.md): a start from an old summary held blocks twice
- [F195](bugs/F195-silent-peers-delay-a-join.md): silent peers that fill the peer table delayed a join
- [F196](bugs/F196-forger-hides-behind-503.md): The light client kept a forger that refused its period update
- [F197](bugs/F197-late-status-fails-a-pause.md): A late status made the checker fail a pause of proposals
- [F198](bugs/F198-request-starts-at-finality.md): a node does not catch up from a peer that has only the blocks it lacks
- [F200](bugs/F200-restore-in-two-steps.md): a backup of release 0.4.0 that is restored in two steps is not detected
- [F201](bugs/F201-key-exchange-stalls.md): two nodes that exchange keys wait for each other
- [F202](bugs/F202-rollback-without-a-trace.md): a return to an original directory is not detected
- [F203](bugs/F203-only-peer-has-a-slow-clock.md): a node whose only peer has a slow clock stops
- [F204](bugs/F204-restore-steps-pass-too-early.md): the steps to restore most of the stake can revert finality
- [F205](bugs/F205-removed-node-key-marks-a-copy.md): removing `node_key` during an upgrade makes the signing record a copy
- [F206](bugs/F206-restart-raises-unsigned-source.md): a restart locks validators out by a source that they never signed
- [F207](bugs/F207-last-current-hides-a-copy.md): a kill can hide that a record without a stamp is a copy
- [F208](bugs/F208-restore-passes-for-launch.md): a restored majority beside a stale minority passes for a late launch
- [F209](bugs/F209-split-keys-lack-confirmation.md): only one target of a split of keys gets its former node's confirmation
- [F210](bugs/F210-second-removal-hides-the-first.md): a second removal of keys hides the first
- [F215](bugs/F215-busy-peers-keep-their-turn.md): peers that always refuse as busy keep a new source from getting a request
- [F216](bugs/F216-older-lost-peers-never-redialled.md): two sides never reconnect if each has since lost eight other peers
- [F217](bugs/F217-download-limit-causes-timeouts.md): a low `--download-limit` makes a join among many peers 30 times too slow
- [F218](bugs/F218-shards-flood-slow-downlink.md): shards flooded a slow downlink, and the head stopped
- [F219](bugs/F219-slow-relays-make-payloads-late.md): followers with slow uplinks made validators miss payloads
- [F225](bugs/F225-start-exits-on-summarized-damage.md): every start exits on a damaged block that its summary covers
- [F226](bugs/F226-source-before-its-blocks.md): a power loss keeps a vote's source and loses the blocks that justified it
- [F227](bugs/F227-stalled-disk-hides-signing.md): the status says that no validator signs while they vote beside a stalled disk
- [F228](bugs/F228-stalled-keys-disk-reports-signing.md): the status says that validators sign while the disk of their keys stalls
- [F230](bugs/F230-duplicate-payload-fetches.md): a heal downloads large payloads from several peers at once
- [F231](bugs/F231-slow-duplicates-idle-a-fast-peer.md): slow peers' duplicate fetches keep a fast peer idle in a heal
- [F240](bugs/F240-idle-connection-after-post.md): A connection that was idle after a POST was charged as a request
- [F241](bugs/F241-bid-precedes-its-record.md): A publisher that was killed just after a bid could not reveal it
- [F242](bugs/F242-forked-server-dropped-as-forger.md): The light client dropped an honest node of a long fork as a forger
- [F243](bugs/F243-held-headers-refused.md): Two searches for headers gave 503 for blocks that the node served
- [F244](bugs/F244-slow-downloads-evict-each-other.md): Light clients on slow links evicted each other's large downloads
- [F245](bugs/F245-payload-files-not-synced.md): A power loss emptied payload files whose lines the light client had printed
- [F246](bugs/F246-uploads-share-a-slow-uplink.md): A builder with several nodes and a slow uplink never published a large payload
- [F247](bugs/F247-unknown-roots-use-up-lookups.md): One client's unknown roots used up the header lookups of all
- [F248](bugs/F248-outage-passes-for-a-slow-uplink.md): A publisher took a short outage for a slow uplink
- [F249](bugs/F249-slow-downloads-block-others.md): Two slow downloads kept a large payload from other clients
- [F250](bugs/F250-free-pages-exceed-the-limit.md): Free heap pages took a flooded node beyond 256 MiB
- [F251](bugs/F251-config-key-in-both-spellings.md): A config key in both spellings was ignored, and an archive was deleted
- [F252](bugs/F252-damaged-checkpoint-file.md): A checkpoint file's damaged epoch was stored as finalized
- [F253](bugs/F253-rejoin-deletes-payloads.md): A rejoin from a checkpoint deleted payloads that the chain includes
- [F254](bugs/F254-suffix-loses-its-last-payload.md): After a long stall, a node with `--history-slots` deleted the last payload of each chunk
- [F255](bugs/F255-failed-commit-wastes-space.md): Each start on a full disk wasted the space that had been freed
- [F256](bugs/F256-stall-unlinks-verified-chunks.md): Verified ranges shrank at the end of a long stall
- [F257](bugs/F257-failed-copy-fills-the-disk.md): A rejoin's failed copy of its payloads left the disk full
- [F258](bugs/F258-probes-share-a-slow-downlink.md): On a slow downlink, many holders make a join slower
- [F259](bugs/F259-kept-payloads-without-a-verdict.md): After a rejoin, one kept payload can stay unserved, and others unchecked
- [F260](bugs/F260-accepted-copy-covers-added-keys.md): `keys accept-copy` can cover keys that were added to the copy
- [F261](bugs/F261-moved-keys-await-a-stopped-node.md): added keys await a former node that has stopped or does not exist
- [F262](bugs/F262-chmod-passes-for-a-rename.md): a `chmod` of the keys directory passes for a rename
- [F263](bugs/F263-earlier-holder-confirms-a-move.md): an earlier holder of moved keys stands in for their former node
- [F264](bugs/F264-copied-former-node-confirms-nothing.md): a move stalls finality if the former node's record counts as a copy
- [F265](bugs/F265-query-hides-keys-from-release-0-5-1.md): a former node of release 0.5.1 never sees the query for its keys
- [F266](bugs/F266-downgraded-follower-counts-as-a-copy.md): a node without validators counts as a copy after a downgrade to 0.3.0 and back
- [F267](bugs/F267-stored-start-passes-for-a-launch.md): a copy that was started before a late launch later finalizes a second chain
- [F268](bugs/F268-former-validator-counts-as-a-copy.md): a node of release 0.3.0 whose keys were removed counts as a copy after the upgrade
- [F275](bugs/F275-redials-stay-in-phase.md): the rare redials of lost peers stayed in phase
- [F276](bugs/F276-lost-peers-keep-the-estimate-low.md): lost peers keep a recovered uplink's estimate low
- [F277](bugs/F277-window-idles-a-slow-downlink.md): the window of shards left a slow downlink idle
- [F290](bugs/F290-stalled-keys-disk-freezes-finality.md): a node whose keys disk stalls says `synced` with old finality
- [F291](bugs/F291-waiting-proposal-never-expires.md): a proposal that waits for its signing record never expires
- [F292](bugs/F292-segment-removed-before-copies-are-durable.md): a segment is removed before the copies of its dropped blocks are durable
- [F293](bugs/F293-archive-from-older-chain-store.md): backfill archives from a chain store that is older than the history
- [F294](bugs/F294-no-event-for-orphaned-payload.md): the manual implied a `chain_reorg` event for an orphaned payload
- [F295](bugs/F295-refused-checkpoint-replaces-chain.md): a refused distant checkpoint has already replaced the chain store
- [F296](bugs/F296-joiners-scan-missing-payloads.md): in a long stall, joiners spend their time searching for payloads
- [F297](bugs/F297-quadratic-catch-up-after-a-fork.md): a node that leaves a long fork catches up in quadratic time
- [F298](bugs/F298-removed-segments-stay-open.md): removed log segments stay open
- [F299](bugs/F299-finality-overtakes-dropped-payloads.md): finality overtakes the recovery of dropped payloads
- [F300](bugs/F300-rejoin-loses-dropped-payloads.md): a rejoin from a checkpoint loses the payloads behind a damaged block
- [F305](bugs/F305-truncated-payload-is-a-forgery.md): A truncated payload made the light client drop an honest server
- [F306](bugs/F306-remaining-time-omits-payloads.md): Backfill reported one remaining second for minutes
- [F307](bugs/F307-second-run-empties-payload-file.md): A second run of the light client emptied a confirmed payload file
- [F308](bugs/F308-cache-mixes-formats.md): A caching nginx served SSZ to JSON clients
- [F310](bugs/F310-obsolete-bid-blocks-later-runs.md): An obsolete bid blocked later runs of a publisher
- [F311](bugs/F311-dns-lookup-delays-builder-exit.md): A hanging DNS lookup kept a finished publisher alive
- [F312](bugs/F312-slow-builder-clock.md): A builder with a slow clock gets no payload included
- [F313](bugs/F313-local-node-hides-slow-uplink.md): A local node hid a publisher's slow uplink
- [F320](bugs/F320-lost-header-costs-payloads.md): the loss of a block's record header can cost intact payloads
- [F321](bugs/F321-damaged-block-costs-its-payload.md): a damaged finalized block costs its intact payload
- [F322](bugs/F322-restart-drops-unarchived-payloads.md): a restart drops the unarchived payloads before a damaged block
- [F323](bugs/F323-slow-move-needs-former-nodes.md): a slow move of two thirds of the stake needs every former node
- [F340](bugs/F340-damaged-block-deletes-chunk-start.md): One damaged block made a node with `--history-slots` delete the start of its chunk
- [F341](bugs/F341-rejoin-deletes-blocks-of-join-chunk.md): A rejoin deleted the finalized blocks that waited for their join chunk
- [F342](bugs/F342-export-of-damaged-download.md): `checkpoint export` replaced an intact file with a damaged download
- [F343](bugs/F343-damaged-epoch-from-url.md): A damaged epoch from `--checkpoint-url` was stored as finalized
- [F344](bugs/F344-lost-suffix-file.md): The loss of a chunk suffix's file went unnoticed
- [F345](bugs/F345-damaged-lost-items.md): A damaged `lost-items` file was read as an empty one
- [F360](bugs/F360-trial-probe-drops-straggler-mark.md): a trial probe kept an overdue item from being requested again
- [F380](bugs/F380-silent-event-stream.md): A builder with a silent event stream won slots and revealed nothing
- [F381](bugs/F381-one-size-class-fills-the-download-queue.md): One size class filled the queue of downloads
- [F382](bugs/F382-waiting-requests-evict-downloads.md): A burst of requests evicted running downloads
- [F383](bugs/F383-order-of-finality-events.md): The order of finality update events was not defined
- [F400](bugs/F400-older-chain-store-deletes-join-chunk.md): An older chain store deleted the blocks of the join chunk
- [F401](bugs/F401-start-without-flag-deletes-archive.md): One start without `--payload-retention all` deleted an archive
- [F402](bugs/F402-finalized-payload-expires.md): A default network forgot every finalized payload
- [F403](bugs/F403-snapshot-keeps-file-identity.md): a restored btrfs snapshot reverts finality
- [F404](bugs/F404-duplicate-of-added-key.md): the duplicate of an added key is missed
- [F405](bugs/F405-gap-advertised-as-complete.md): A node with a gap advertised complete history
- [F406](bugs/F406-status-hides-dropped-votes.md): the status hides dropped votes after a restart
- [F407](bugs/F407-ptc-dependent-root.md): PTC duties name another dependent root than the Beacon API
- [F408](bugs/F408-permanent-refusals.md): refusals that no retry could change said "not yet verified"
- [F409](bugs/F409-free-bids-exclude-publishers.md): One key took every slot at no cost
- [F411](bugs/F411-one-duplicate-stops-all-keys.md): one duplicate key stops all keys of its node
- [F412](bugs/F412-full-btrfs-blocks-lower-retention.md): On a full btrfs volume, a lower retention could not free space
- [F413](bugs/F413-time-namespace-stops-node.md): a time namespace stops a node
- [F421](bugs/F421-stray-file-blocks-start.md): a stray file in `chain/` stops every start
- [F440](bugs/F440-keys-that-cancel.md): Two deposited keys invalidated every honest block
- [F441](bugs/F441-shared-wallet-state.md): A killed transfer paid twice if two keys shared a state file
- [F442](bugs/F442-killed-deposit-cannot-rerun.md): A deposit that was killed while it wrote its keys could not be rerun
- [F443](bugs/F443-repeated-pending-deposit.md): A deposit that was refunded was reported as a success
- [F450](bugs/F450-snapshot-before-the-upgrade.md): a snapshot that is restored just before the upgrade gets no fence
- [F417](bugs/F417-signals-as-process-1.md): commands ignored SIGTERM in a container
- [F418](bugs/F418-http-errors-without-a-cause.md): HTTP errors named no cause
- [F419](bugs/F419-proxies-and-redirects.md): proxies and redirects did not work, and nothing said so
- [F420](bugs/F420-empty-state-file.md): an empty state file stopped the light client
- [F422](bugs/F422-rust-log-silences-the-log.md): an empty or misspelt RUST_LOG silenced the log
- [F427](bugs/F427-beacon-api-details.md): three departures from the Beacon API
- [F460](bugs/F460-payload-secret-had-one-durable-copy.md): One flipped bit after a power loss lost a whole payload segment
- [F423](bugs/F423-keys-directory-without-keys.md): a wrong `--keys-dir` gives a synced node without validators
- [F461](bugs/F461-upgraded-nodes-stopped-beside-a-late-majority.md): With just over half of the stake late for an upgrade, finality never returned
- [F470](bugs/F470-isolated-node-takes-presence.md): a node without peers takes its signer's presence
- [F471](bugs/F471-isolated-node-with-later-head.md): a node without peers and with a later head takes its signer's presence
- [F480](bugs/F480-own-majority-on-a-slow-clock.md): a node with a majority and a slow clock votes twice under chain version 2
- [F490](bugs/F490-missing-retention-file.md): A missing retention file deleted an archive (fixed)
- [F491](bugs/F491-lost-seed-lowers-block-retention.md): A lost seed made an unchanged block retention delete the share (fixed)
- [K1](bugs/K1-restored-majority.md): restored and stale nodes take each other for evidence
- [K2](bugs/K2-restore-with-clock-set-back.md): a restore with the clock set back looks like a quick restart
- [K3](bugs/K3-quick-restart-on-slow-clock.md): a quick restart on a slow clock reverts finality
- [K4](bugs/K4-votes-of-hidden-slots.md): a restored node on a slow clock signs votes that conflict with lost ones
- [K5](bugs/K5-unused-keys-then-recent-backup.md): a start with unused keys, then a restore from a recent backup, reverts finality
- [K6](bugs/K6-head-reported-before-fsync.md): after a power loss of all nodes, the first head is older than the last
- [K7](bugs/K7-duplicate-signs-before-detection.md): a second node with a copied record signs before it detects the first
- [K8](bugs/K8-older-head-on-slow-clock.md): a restored node on a slow clock reports an older head
- [K9](bugs/K9-clock-before-genesis.md): a wiped node whose clock is before genesis reports the genesis block
- [K10](bugs/K10-heal-with-short-slots.md): with 500 ms slots, a heal between distant regions takes over two slots
- [K11](bugs/K11-slow-clock-trails-head.md): a running node on a slow clock is `synced` and never has the others' head
- [K12](bugs/K12-clock-proves-absence.md): A slow clock denied blocks that exist
- [K13](bugs/K13-waiver-after-restore.md): `--waive-evidence` reverts finality after a restore or on a wrong clock
- [K14](bugs/K14-downgrade-deletes-record.md): the documented downgrade deletes the slashing protection and the finality floor
- [K15](bugs/K15-leak-finalizes-both-sides.md): in a long partition the leak finalizes both sides
- [K16](bugs/K16-full-head-with-damaged-payload.md): a node reports a full head whose payload is damaged
- [K17](bugs/K17-damaged-history-stays-listed.md): damaged history stayed listed, and damage to an index cost intact data
- [K18](bugs/K18-verified-slots-after-distant-checkpoint.md): verified slots were refused after a distant checkpoint (fixed)
- [K19](bugs/K19-builder-restart.md): A restarted builder published its input again
- [K20](bugs/K20-vote-limits-depend-on-order.md): the limits on votes depend on arrival order
- [K21](bugs/K21-ex-ante-reorgs.md): ex-ante reorgs orphan honest blocks
- [K22](bugs/K22-heal-at-24-nodes-a-core.md): 6,000 nodes at 24 a core heal in 3.6 slots
- [K23](bugs/K23-large-payload-misses-deadline.md): a timely payload can miss the committee's deadline
- [K24](bugs/K24-branch-without-votes-waits-for-allowance.md): a winning branch that begins without votes waits for the fork allowance
- [K25](bugs/K25-half-of-the-stake-gone.md): no restarted node signs while half of the stake is out of reach
- [K26](bugs/K26-hostile-claims-delay-a-start.md): one hostile key or peer delays a start
- [K27](bugs/K27-node-exits-on-damage.md): a running node exits on damage that its next start repairs
- [K28](bugs/K28-repair-restores-whole-chain.md): a repair, or a start without a summary, restores the whole unfinalized chain
- [K29](bugs/K29-wiped-node-without-a-state-source.md): a wiped node waits if no peer has a state that it trusts
- [K30](bugs/K30-stalled-disk-stops-head.md): a stalled disk stops the head
- [K31](bugs/K31-clock-drifts-ahead.md): a clock that drifts ahead locks validators out
- [K32](bugs/K32-false-duplicate-stop.md): a restored node on a slow clock stops for duplicate keys
- [K33](bugs/K33-outage-counts-as-leak.md): an outage of the whole network counts as a leak
- [K34](bugs/K34-slashing-undoes-justification.md): a slashing that undoes a justification orphans the blocks from it on
- [K35](bugs/K35-period-without-finality.md): The light client stops after a whole period without finality
- [K36](bugs/K36-joiners-lose-relay-peers.md): simulated joiners lost the peers that bring them blocks (not reproduced)
- [K37](bugs/K37-install-for-used-keys.md): `keys install` claims that used keys have never signed
- [K40](bugs/K40-old-forks-grow-memory.md): forks of old blocks grow fork choice without a bound
- [K41](bugs/K41-peer-makes-head-thread-read.md): a peer without keys makes the head thread read from disk
- [K42](bugs/K42-saved-votes-refill-budget.md): saved votes refill the regeneration budget without a limit
- [K43](bugs/K43-backfill-reservations.md): backfill's 96 MiB did not shrink with the shared budget
- [K44](bugs/K44-disk-use-has-no-bound.md): disk use has no bound (a limit of the design)
- [K45](bugs/K45-stand-in-signatures.md): anyone can forge a signature of the stand-in scheme
- [K46](bugs/K46-block-forwarded-before-transition.md): a slot's first block is forwarded before its state transition
- [K47](bugs/K47-genesis-keys-are-trusted.md): a node does not check the keys of its genesis state
- [K48](bugs/K48-checkpoint-source-is-trusted.md): a checkpoint URL or file alone is trusted entirely (a limit of the design)
- [K49](bugs/K49-false-clock-hides-staleness.md): A server's false clock hid that it was stale
- [K50](bugs/K50-free-identities.md): identities are free, and bans are short
- [K51](bugs/K51-unverified-route-claims.md): delays and capacities in stripe routes are unverified claims
- [K52](bugs/K52-slow-statuses-extend-false-claims.md): two slow peers extend the time for which a false claim reserves its data
- [K53](bugs/K53-presence-cost.md): one presence request costs every node a round of signatures
- [K54](bugs/K54-api-without-authentication.md): The API does not tell clients apart
- [K55](bugs/K55-bids-are-not-paid.md): bids are not paid, so withholding costs a builder little
- [K56](bugs/K56-slasher-limits.md): the slasher misses long surround votes, and offenders beyond 4,096
- [K60](bugs/K60-best-update-names-lower-finality.md): A period's best update can name lower finality after a reorganization (fixed)
- [K61](bugs/K61-partial-list-of-heads.md): The list of heads could be partial
- [K62](bugs/K62-permanent-absence-gets-503.md): data that a node will never have gets 503 (breaks no promise)
- [K63](bugs/K63-retention-beyond-all-peers.md): a retention beyond that of all peers is never complete (breaks no promise)
- [K64](bugs/K64-additive-view-digest.md): the view digest is a sum of hashes
- [K65](bugs/K65-uplink-estimate-too-high.md): blocks wait behind history when the uplink's estimate is too high
- [K66](bugs/K66-durability-fixes-never-ran.md): three durability fixes had never run against their fault
- [K67](bugs/K67-two-unexplained-delays.md): two unexplained delays at a start
- [K68](bugs/K68-documents-contradict.md): the documents contradicted each other in twelve places
- [K70](bugs/K70-lost-finalizing-block.md): `stale-peers` 23183130 reverts a follower's finality
- [K71](bugs/K71-false-stop-seed.md): `clock-restore` 23180275 stops for duplicate keys
- [K72](bugs/K72-false-stop-seed.md): `clock-restore` 27000531 stops for duplicate keys
- [K73](bugs/K73-adopted-floor-digest.md): view digests differ after one node has adopted its floor
- [K74](bugs/K74-commands-starve-the-socket.md): a stream of commands stops the network thread's packets
- [K75](bugs/K75-refusal-test-fails-under-load.md): The test of refusals failed under load
- [K76](bugs/K76-unknown-blocks-fails-under-load.md): `floods/unknown-blocks` fails under load
- [K77](bugs/K77-old-votes-pause-failed-once.md): `pauses/old-votes` failed once under load
- [K78](bugs/K78-overloaded-machine.md): lost epochs and slow heals on an overloaded machine
- [K79](bugs/K79-outside-script-failed-once.md): `outside_script_…` failed once under load
- [K80](bugs/K80-loosened-clock-test.md): the test of a corrected clock allowed a lost epoch
- [K81](bugs/K81-window-test-was-loosened.md): the test of the source window had been loosened
- [K82](bugs/K82-late-stripe-test.md): no test showed in a network that late-stripe reports save repairs
- [K83](bugs/K83-lease-tests.md): two tests of leases were changed after failures
- [K84](bugs/K84-tcp-share-seeds.md): the test beside TCP ran only seeds that pass
- [K85](bugs/K85-extra-seeds.md): simulator tests run extra seeds, and planted bugs get 96
- [K86](bugs/K86-restart-scenarios-were-changed.md): two restart scenarios had been changed after a failure
- [K87](bugs/K87-scenarios-changed-after-failures.md): four scenarios had been changed after a failure
- [K88](bugs/K88-heal-after-slow-restart.md): a node in a test of a long partition never became current
- [K89](bugs/K89-datagram-order-test.md): the test of the datagrams' order fails under load
- [K90](bugs/K90-excused-restores.md): the simulator excuses restores beside a stale majority
- [K91](bugs/K91-excused-slow-clocks.md): the simulator excuses every start on a slow clock
- [K92](bugs/K92-excused-blank-nodes.md): the simulator excuses blank nodes before genesis, and false duplicate stops
- [K93](bugs/K93-checker-rules-after-failures.md): three rules that the simulator gained after failures
- [K94](bugs/K94-convergence-exceptions.md): the simulator's check of P5 has exceptions
- [K95](bugs/K95-digests-and-floods.md): the simulator never compares digests in a run with a flood
- [K96](bugs/K96-unchecked-after-damage.md): the simulator stops checking durability after any damage
- [K97](bugs/K97-simulator-scope.md): the simulator's scenarios have limits
- [K98](bugs/K98-devnet-excuses-of-convergence.md): The devnet checker's excuses of convergence
- [K99](bugs/K99-first-head-without-running-peer.md): The devnet checker compared no first head after a restart of all nodes
- [K100](bugs/K100-devnet-excuses-of-loss.md): The devnet checker's excuses of lost history and early full heads
- [K101](bugs/K101-devnet-excuses-of-answers.md): The devnet checker's excuses of answers
- [K132](bugs/K132-digests-after-a-flood.md): No check compared digests after a flood of forks
- [K133](bugs/K133-deadline-after-the-run.md): A deadline after a run's end was not checked
- [D4 and D5](bugs/D4-D5-builder-documents.md): The documents disagreed about the builder
- [F410](bugs/F410-fork-flood-multiplies-cpu-time.md): a flood of stale forks multiplied every node's CPU time
- [F414](bugs/F414-listener-changes-its-port.md): A connection did not follow the listening side's new port
- [F415](bugs/F415-memory-limit-ignores-validators.md): a million validators exceeded the documented memory limit
- [F416](bugs/F416-private-addresses-are-dialled.md): A public node dialled private addresses
- [F424](bugs/F424-long-work-is-silent.md): Long work looked stuck
- [F425](bugs/F425-pages-mislead.md): The pages misled their readers
- [F426](bugs/F426-deadline-ignores-bandwidth.md): `devnet` failed joiners that used their whole link
- [F500](bugs/F500-unusable-key-hints-stop-the-node.md): A key-hints.bin that could not be opened stopped the node
- [F510](bugs/F510-false-announcements.md): Two false announcements took the segments of full stakers (fixed)
- [F520](bugs/F520-record-equals-a-launch.md): A node that had reported blocks took a slow clock for a launch (fixed)
- [F521](bugs/F521-parts-of-forged-keys.md): Verified parts were keyed by validator index (fixed)
- [F522](bugs/F522-stored-votes-on-a-clock-set-back.md): A node whose clock was set back took old votes for its answer (fixed)
- [F523](bugs/F523-new-node-beside-unproven-finality.md): A new node ignored the finality that its signers named (fixed)
- [F530](bugs/F530-judged-beside-the-head.md): A follower diverged after a reorganization
- [F531](bugs/F531-unjudged-head.md): An invalid block became a client's `latest`
- [F532](bugs/F532-null-requests.md): ethrex built no block under Cancun
- [F533](bugs/F533-builder-follows-a-stored-head.md): a stored head advanced the builder's clock
- [F535](bugs/F535-lost-state-beside-pruning-client.md): a pruning client needed an empty database after the loss of the state directory
- [F536](bugs/F536-building-moves-the-head.md): a building client showed the other branch, and a blob transaction stopped its bids
- [F537](bugs/F537-osaka-taken-as-prague.md): a genesis with Osaka was taken as Prague
- [F560](bugs/F560-floods-that-double-cpu-time.md): floods of connections and of claimed heads can more than double the CPU time
- [F610](bugs/F610-dead-collector-route.md): A dead collector's route kept circulating
- [F611](bugs/F611-repairs-congest-a-shared-queue.md): Repairs prolonged the congestion that had caused them
- [F630](bugs/F630-honest-votes-exceed-the-fork-budget.md): honest votes exceeded the fork budget
- [F640](bugs/F640-payload-header-is-never-repaired.md): The index did not restore a payload's damaged header (fixed)
- [F641](bugs/F641-expired-payload-is-awaited.md): A node awaited payloads that had expired everywhere (fixed)
- [F642](bugs/F642-four-pieces-a-round-trip.md): A joiner fetched four payload pieces in each round trip (fixed)
- [F643](bugs/F643-read-before-the-anchor-spins.md): A read before the anchor kept the history thread busy (fixed)
- [F660](bugs/F660-publisher-with-an-old-state-directory.md): A publisher with an old state directory repeated messages (fixed)
- [F662](bugs/F662-publisher-falls-back-to-an-expiring-root.md): A publisher falls back to a root that then expires (fixed)
- [F680](bugs/F680-verify-deletes-blocks-after-an-upgrade.md): `history verify` deleted every block since an upgrade (fixed)
- [F681](bugs/F681-joiner-bans-sources-of-a-late-signature.md): A joiner banned every source of its checkpoint's signature (fixed)
- [F682](bugs/F682-signer-drops-delayed-sync-votes.md): A new signer dropped half of its sync votes beside self-built payloads (fixed)
- [F683](bugs/F683-joiner-exceeds-its-memory-limit.md): A joiner exceeded its memory limit (fixed)
- [F710](bugs/F710-share-complete-after-key-import.md): `share_complete` ignored imported keys until the next finalization (fixed)
- [F711](bugs/F711-share-complete-before-sync.md): A node that had not caught up reported `share_complete` (fixed)
- [F714](bugs/F714-disk-status-freezes-without-finality.md): The disk was neither measured nor scrubbed while finality stalled (fixed)
- [F746](bugs/F746-backfill-passes-the-reserve.md): Backfill filled the disk beyond its reserve (fixed)
- [F772](bugs/F772-move-to-a-signer-draws-a-new-seed.md): A move to a signer drew a new seed for the share (fixed)
- [F830](bugs/F830-killed-peer-counts-as-a-copy.md): A killed peer's announcement counted towards a deletion (fixed)
- [F534](bugs/F534-one-bid-halts-a-connector.md): One bid halts a connector (partly fixed)
- [F706](bugs/F706-finalized-block-lowered.md): The connector lowered the client's finalized block to genesis
- [F707](bugs/F707-false-invalid-is-final.md): One false `INVALID` put a follower on another chain
- [F749](bugs/F749-connector-repeats-a-request.md): The connector repeated a failing request for ever
- [F870](bugs/F870-undisputed-false-invalid.md): A lasting false `INVALID` that no builder disputed was finalized (fixed)
- [F871](bugs/F871-client-ignores-an-ancestor-head.md): A client that ignores an update to an ancestor cannot build after a reorganization (open)
- [F701](bugs/F701-isolated-node-never-expires.md): A node that is cut off never expired (fixed)
- [F702](bugs/F702-churn-upgrade-keeps-trust-period.md): An upgrade of the churn limit did not shorten the trust period (fixed)
- [F703](bugs/F703-touch-does-not-fence-reports.md): The documented `touch` did not fence the reports (fixed)
- [F704](bugs/F704-pause-during-start.md): A pause during the start was not detected (fixed)
- [F705](bugs/F705-slow-disk-reports-old-head.md): A node on a slow disk reported an old head after each fsync (fixed)
- [F742](bugs/F742-deposited-keys-are-not-own.md): A restored node did not count its deposited keys (fixed)
- [F748](bugs/F748-corrected-clock-stays-behind.md): A corrected clock was still reported as behind (fixed)
- [F771](bugs/F771-signs-on-a-slow-clock.md): A node signed while it waited in `clock_behind` (fixed)
- [F810](bugs/F810-default-payload-limit-in-spec.md): A waiting node named the default payload limit (fixed)
- [F712](bugs/F712-verify-misses-lost-payloads.md): `history verify` exited with 0 after a loss (fixed)
- [F713](bugs/F713-import-skips-listed-items.md): `history import` read neither copy of an item that the node listed (fixed)
- [F715](bugs/F715-offline-commands-migrate.md): History commands and refused starts migrated a directory (fixed)
- [F770](bugs/F770-migration-blocks-api-and-signals.md): The migration blocked the API and signals, and needed more space than documented (fixed)
- [F831](bugs/F831-kept-export-file-is-not-synced.md): A rerun of `history export` kept a file without syncing it (fixed)
- [F832](bugs/F832-transient-read-error-deletes-data.md): One failed read deleted a payload (fixed)
- [F723](bugs/F723-set-owner-fails-for-all-keys.md): One key with an owner made `set-owner` fail for its whole directory (fixed)
- [F731](bugs/F731-wallet-fee.md): The wallet paid a fee that was not the network's (fixed)
- [F744](bugs/F744-accepted-operations-never-reach-a-block.md): Accepted operations stayed in one node's pool (fixed)
- [F745](bugs/F745-orphaned-operations-are-lost.md): Operations of orphaned blocks were lost after a partition (fixed)
- [F761](bugs/F761-full-relay-cache-drops-payloads.md): Valid operations made the chain leave out payloads (fixed)
- [F762](bugs/F762-valid-operations-disconnect-honest-node.md): Valid operations made every peer drop an honest node (fixed)
- [F763](bugs/F763-slow-subscriber-retains-slashing-events.md): A slow subscriber made a node keep hundreds of megabytes of events (fixed)
- [F880](bugs/F880-wallet-depends-on-one-answer.md): One answer of one node ended a wallet command, or none did (fixed)
- [F881](bugs/F881-api-and-pools-disagree-at-an-upgrade.md): The API and the pools disagreed until the first block after an upgrade (fixed)
- [K113](bugs/K113-rerun-repeats-transfer.md): A rerun paid a transfer twice (fixed)
- [F872](bugs/F872-orphan-on-the-finalized-block.md): One orphaned block after an idle time halted the execution chain
- [K110](bugs/K110-explicit-retention-deletes-the-last-copy.md): An explicit retention deleted segments that nobody had promised (fixed)
- [F1020](bugs/F1020-archive-reloads-its-state-while-waiting.md): The state archive decoded its last state twice a second during a backfill (fixed)
- [F1021](bugs/F1021-missing-blocks-count-as-a-promise.md): A numeric retention took missing blocks for a promise (fixed)
- [F1022](bugs/F1022-scrub-skips-snapshots-and-manifest.md): The scrub never read the snapshots or the manifest's copies (fixed)
- [K111](bugs/K111-covered-blocks-skip-signatures.md): Forward sync accepted invalid signatures in covered blocks (fixed)
- [F777](bugs/F777-release-is-guessed-from-errors.md): Peers of release 0.5.3 were told of blocks that a node lacked, and a release was guessed from errors (fixed)
- [F833](bugs/F833-old-block-rewards-get-503.md): The rewards of a block outside the share got 503 for ever (fixed)
- [K135](bugs/K135-no-scenario-deletes-at-the-reserve.md): No scenario deleted at the reserve (fixed)
- [F708](bugs/F708-status-names-lower-finality.md): The status named lower finality after a restore (fixed)
- [F743](bugs/F743-fenced-node-expires.md): A fenced node expired beside its network (fixed)
- [F753](bugs/F753-deleted-marker-directory.md): A node did not see the consent after its marker directory was deleted (fixed)
- [K134](bugs/K134-simulator-bypasses-the-trust-period.md): The simulator bypassed the trust period (fixed)
- [F834](bugs/F834-copies-without-stake-share-a-seed.md): Stakers that started from the directory of a node without stake all kept its seed (fixed)
- [F882](bugs/F882-pool-routes-and-exit-events.md): The Beacon API's pools could not be listed, and exits had no event (fixed)
- [F716](bugs/F716-publisher-deletes-files.md): A publisher deleted a user's files (fixed)
- [F717](bugs/F717-completed-stream-is-not-synced.md): A power loss turned a confirmed stream into a `.partial` file again (fixed)
- [F725](bugs/F725-old-builder-pays-without-revealing.md): A builder of 0.5.3 paid for payloads that it could not reveal (fixed)
- [F726](bugs/F726-lying-node-wastes-funds.md): One lying node wasted a publisher's funds (fixed)
- [F727](bugs/F727-rerun-republishes-input.md): A publisher that was killed at its exit published its input again (fixed)
- [F750](bugs/F750-restarting-node-stops-counting.md): A liar decided alone while the honest node restarted (fixed)
- [F751](bugs/F751-one-node-ends-publisher.md): One node's state ended a publisher (fixed)
- [F752](bugs/F752-round-robin-starves-a-payload.md): A reader behind a round-robin proxy never got a payload (fixed)
- [F900](bugs/F900-position-file-of-another-network.md): A position file skipped the first slots of another network (fixed)
- [F901](bugs/F901-reader-expires-during-backlog.md): A reader expired during its backlog (fixed)
- [K120](bugs/K120-root-of-version-1.md): A client with a root of version 1 could follow a fork that omits the upgrade (fixed)
- [F700](bugs/F700-both-sides-finalize-after-an-activation.md): Both sides of a partition finalized after a large activation (fixed in version 3)
- [F720](bugs/F720-second-key-move.md): A second move of keys copied the key of the first
- [F721](bugs/F721-dropped-history.md): The Keymanager API dropped the history of a present key
- [F722](bugs/F722-launch-without-owners.md): A launch with other parties left their stake without an owner
- [F724](bugs/F724-exited-validators-keep-seats.md): Validators that left as the manual says lost stake, and light clients stalled (fixed)
- [F728](bugs/F728-signer-in-two-regions.md): A signer's nodes in two regions made collectors' sums overlap
- [F729](bugs/F729-votes-lost-in-a-restart.md): A restart lost votes
- [F730](bugs/F730-outage-keeps-costing.md): An outage of the majority cost its validators in every epoch (fixed in version 3)
- [F740](bugs/F740-exits-end-finality.md): Permitted exits ended finality and the leak (fixed in version 3)
- [F741](bugs/F741-exported-fence.md): An export turned a fence into a vote
- [F747](bugs/F747-signer-beside-wrong-clocks.md): Two waiting nodes with wrong clocks stopped a signer
- [F760](bugs/F760-slashing-evidence-delays-blocks.md): One double vote delayed an honest block by over 3 s (fixed)
- [F764](bugs/F764-large-blocks-exceed-memory-limit.md): Large blocks exceeded the memory limit
- [F765](bugs/F765-deposit-queue-and-local-keys-exceed-memory-limit.md): A long deposit queue, and many local keys, exceeded the memory limit (fixed in version 3)
- [F766](bugs/F766-backfill-delays-first-head.md): The backfill delayed a joiner's first head by a quarter (fixed)
- [F767](bugs/F767-flood-peer-sums-with-the-stand-in.md): The test flooder was banned under BLS
- [F773 and F715](bugs/F773-keys-directory-checks.md): Commands skipped the checks of the keys directory, and migrated it
- [F774](bugs/F774-wrong-status-codes.md): Three wrong answers about what a client should do (fixed)
- [F775](bugs/F775-errors-name-no-cause.md): Two errors named a wrong cause or none
- [F776](bugs/F776-unneeded-option-and-mount-point.md): An unneeded option stops a start, and a file that is a mount point cannot be saved (fixed)
- [F778](bugs/F778-status-page-misleads.md): The status page misleads in several states (fixed)
- [F779](bugs/F779-manual-omits-account-keys.md): The manual did not say to back up an account key (fixed in part)
- [F800](bugs/F800-summary-outlives-its-schedule.md): A summary outlived the schedule that it was written under (fixed)
- [F801](bugs/F801-allocation-to-an-invalid-key.md): `--allocate` accepted a key that nobody can have (fixed)
- [F802](bugs/F802-remedy-of-a-missed-upgrade-locks-keys-out.md): The remedy for a missed upgrade locked keys out (fixed)
- [F803](bugs/F803-present-vote-for-a-pruned-payload.md): A node published a vote for a payload that it had just pruned (fixed)
- [F804](bugs/F804-lodestar-rejects-a-penalty.md): A test of Lodestar's client failed when a validator had a penalty (fixed)
- [F805](bugs/F805-bound-of-a-signers-block.md): The checker's bound ignored that a signer publishes through all its nodes (fixed)
- [F806](bugs/F806-production-deadline-after-the-run.md): The production run could not meet `joiners_due` (fixed)
- [F850](bugs/F850-dropped-signer-frame.md): A node dropped a frame for its signer, and kept the connection
- [F851](bugs/F851-exported-keys-became-duplicates.md): Exported keys became duplicates, and then signed again
- [F852](bugs/F852-exported-key-moved-twice.md): A key that had moved without `--remove` moved again
- [F853](bugs/F853-refused-import-forgot-lost-keys.md): A refused import made a directory forget its lost keys
- [F854](bugs/F854-waiting-requests-outranked.md): A restart of the signer lost the next slot's votes
- [F910](bugs/F910-started-holder-refuses-checkpoints.md): A holder that had just started refused checkpoints (fixed)
- [F920](bugs/F920-forwarded-block-of-a-later-version.md): A proposer could make peers of an earlier release ban honest nodes
- [F921](bugs/F921-block-has-an-old-digest.md): A flood of nonces could cost a starting node one more block
- [F930](bugs/F930-overestimated-uplinks-delay-fast-nodes.md): Relays that overestimate their uplinks delayed a fast node by slots (fixed)
- [F940](bugs/F940-repair-waits-for-a-drained-queue.md): A repair waited for a queue that had drained (fixed)
- [F941](bugs/F941-ciphertext-delays-the-earlier-payload.md): A ciphertext delayed the earlier payload behind a slow downlink (fixed in part)
- [F950](bugs/F950-start-states-stay-in-memory.md): A node never freed the states of its start
- [F951](bugs/F951-fork-work-delays-votes-of-a-large-registry.md): Floods of forks delay votes with a large registry and short slots (likely cause fixed)
- [F1000](bugs/F1000-new-stall-confirms-a-marker.md): An original took its own stall for the network's (fixed)
- [F1010](bugs/F1010-marker-of-unused-keys-skips-the-wait.md): The marker of keys that never signed there skips a copy's wait (fixed)
- [F1011](bugs/F1011-hostile-node-beside-cut-off-nodes.md): A signer's hostile node decides alone while the honest ones are cut off
- [F1012](bugs/F1012-nodes-cut-off-together-lose-sync-votes.md): Two nodes that are cut off together cost their signer its sync votes
- [F1001](bugs/F1001-same-epoch-marker-skips-the-report-fence.md): An original reported lower finality than its copy in the same epoch (fixed)
- [F1040](bugs/F1040-removed-nonce-repeats-another-input.md): The remedy for a restored directory repeated the messages of another input (fixed)
- [F1041](bugs/F1041-set-owner-before-the-upgrade.md): `set-owner` before an upgrade called the keys unregistered (fixed)
- [F1042](bugs/F1042-beacon-api-differences.md): Three differences from the Beacon API (documented)
- [K117](bugs/K117-fence-in-a-stall.md): Rebooted nodes wait for as long as finality stalls
- [K118](bugs/K118-two-cut-off-nodes.md): Two cut-off nodes stopped a signer's votes
- [K114](bugs/K114-balance-beyond-the-trust-period.md): `wallet balance` answered from an expired root (fixed)
- [K119](bugs/K119-hostile-node-of-a-signer.md): A signer's token and its hostile nodes
- [F1080](bugs/F1080-tests-ran-chain-version-1.md): Most tests ran chain version 1, which `genesis` does not create (fixed)
- [F1081](bugs/F1081-ledger-arithmetic-wraps.md): A release build let the ledger's arithmetic wrap (fixed)
- [K137](bugs/K137-changed-limits-of-tests.md): Tests that were weakened, or changed without a review (fixed)
- [F1050](bugs/F1050-removed-nonce-repeats-an-input-of-0-6-0.md): The remedy for a restored directory repeated an input of 0.6.0
- [F1051](bugs/F1051-version-1-clients-halt-in-a-stall.md): Light clients and new publishers halted in a stall after a genesis of version 1
- [F1052](bugs/F1052-packed-publisher-waits-for-deleted-payloads.md): A packed publisher waited for ever for a deleted payload
- [F1053](bugs/F1053-lost-directory-and-a-shared-first-message.md): A lost directory repeated an input after another with its first message
- [F1054, F1055](bugs/F1054-restored-backup-repeats-payloads-of-0-6-0.md): A restored directory repeated the messages that 0.6.0 published after the backup (fixed; open for some backups of 0.5.3)
- [F960](bugs/F960-waiting-deposits-fill-the-pool.md): Deposits that waited for a full queue kept transfers out of the pool (fixed)
- [F961](bugs/F961-keystore-exceeds-the-memory-limit.md): The memory limit left out a keystore's decryption (fixed in the limit)
- [F962](bugs/F962-join-after-an-outage.md): A join after an outage waited 20 s for its span (fixed)
- [F963](bugs/F963-key-list-exceeds-the-memory-limit.md): Listing many keys exceeded the memory limit (fixed)
- [K112 to K141](bugs/K112-K141-other-records.md): Cases from the records of release 0.6.0 that have no entry of their own
