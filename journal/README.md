# Journal

Each entry has one design decision or review: the problem, the options with their measurements, and what failed.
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
- [figures-0.3.0](figures-0.3.0.md): The figures of release 0.3.0
