//! The directories that a process starts on, and its creation.

use super::*;

impl Host {
    pub(super) fn replace_directories(&mut self, crash: Crash, world: &mut World) -> Result<()> {
        let (backup, network) =
            (self.backup.copy_disks(MemoryDisk::copy_synced), &mut world.network);
        let has_changed_keys = self.is_key_removed != crash.is_key_removed;
        world.checker.signatures.activities[self.index].has_suspect_keys |=
            has_changed_keys || crash.keys != Directory::Current;
        self.is_key_removed = crash.is_key_removed;
        if crash.keys == Directory::Old
            && read_files(&backup.keys)? != read_files(&self.disks.keys)?
        {
            world.checker.restarts.record_rollback(self.index);
        }
        let Disks { chain, history, peers, trusted_epoch, keys, identity, .. } = &mut self.disks;
        match crash.data {
            Directory::Current => {}
            Directory::Old => {
                (*chain, *history, *peers) = (backup.chain, backup.history, backup.peers);
                *trusted_epoch = backup.trusted_epoch;
            }
            Directory::Empty => (*chain, *history, *peers, *trusted_epoch) = Default::default(),
        }
        match crash.keys {
            Directory::Current => {}
            Directory::Old => (*keys, *identity) = (backup.keys, backup.identity),
            Directory::Empty => (*keys, *identity) = (Arc::default(), network.random.random()),
        }
        for (is_counted, name) in [
            (crash.data == Directory::Old, "old_data_directories"),
            (crash.data == Directory::Empty, "empty_data_directories"),
            (crash.keys == Directory::Old, "old_keys_directories"),
            (crash.keys == Directory::Empty, "lost_keys_directories"),
            (crash.is_key_removed, "removed_keys"),
            (crash.are_keys_moved, "key_moves"),
        ] {
            network.counters.add(name, is_counted.into());
        }
        world.checker.record_directories(self.index, crash.data, crash.keys);
        if crash.are_keys_moved {
            self.disks.markers = Arc::default();
            let (config, machine) = (&world.fixture.config, self.disks.get_machine());
            KeyStore::create_on_machine(
                &*self.disks.keys,
                config,
                derive_key_entries(&[], world.fixture),
                0,
                &machine,
            )?;
            world.checker.record_key_move(self.index);
        }
        Ok(())
    }

    pub(super) fn create_process(&mut self, world: &mut World) -> Result<()> {
        self.update_boot_clock(world.network.now);
        let clock = self.read_clock(world.network.now);
        let World { fixture, scenario, network, checker } = world;
        let config = CoreConfig {
            stored_peers: self.disks.peers.clone(),
            schedule: self.config.schedule.clone(),
            target_peer_count: scenario.target_peer_count,
            max_peer_count: MAX_PEER_COUNT_FACTOR * scenario.target_peer_count,
            ..create_core_config(
                self.index,
                scenario.boot_node_count,
                self.disks.identity,
                network.random.random(),
            )
        };
        let mut driver = Box::new(CoreDriver::new(self.index, config, network));
        let mut options = HistoryOptions {
            payload_retention: scenario.payload_retention.map_or(Retention::All, Retention::Forced),
        };
        let reading_host = scenario.find_reading_host();
        if let Some(host) = reading_host {
            let (share, retention) = match host == self.index {
                true => (Share::NONE, Retention::Forced(0)),
                false => (Share::ALL, Retention::All),
            };
            let (share, payload_retention) = (Some(ShareOption::Fixed(share)), Some(retention));
            options.payload_retention =
                RetentionOptions { share, payload_retention, block_retention: None }.apply(
                    self.disks.history.clone(),
                    fixture.config.genesis_block_root,
                    self.index as u64,
                )?;
        }
        let role = &scenario.roles[self.index];
        if let Role::Joiner { checkpoint_age } = role {
            self.checkpoint
                .get_or_insert_with(|| checker.get_finalized_checkpoint(*checkpoint_age));
        }
        let program = if let Role::Forger { behaviour, honest_response_count } = *role {
            let store = HistoryStore::open(
                self.disks.history.clone(),
                fixture.config.genesis_block_root,
                HistoryOptions::default(),
            )?;
            let options = ForgerOptions {
                behaviour,
                honest_response_count,
                key_seed: KEY_SEED,
                seed: driver.process_id,
            };
            let forger = Forger::new(
                fixture.config.clone(),
                store.get_reader(),
                fixture.finalized.clone(),
                options,
            );
            driver.run_command(
                ChannelId::History,
                NetworkCommand::AdvertiseHistory(AdvertisedHistory::Complete),
                network,
            );
            if reading_host.is_some() {
                let record =
                    ShareRecord { share: Share::ALL, end_segment: u32::MAX, ..Default::default() };
                driver.run_command(
                    ChannelId::History,
                    NetworkCommand::AdvertiseShare(record),
                    network,
                );
            }
            Program::Forger { forger: forger.into(), deceived_peers: Vec::new() }
        } else {
            checker.record_start(self.index, clock, network);
            let environment = &mut Environment { driver: &mut driver, network, checker, clock };
            let has_signer = scenario.find_signer().is_some_and(|it| it.hosts.contains(self.index));
            let validators = (!has_signer).then(|| self.get_validators(scenario));
            Program::Node(
                NodeProcess::start(
                    fixture,
                    &self.config,
                    &self.disks,
                    validators,
                    self.checkpoint,
                    options,
                    environment,
                )?
                .into(),
            )
        };
        driver.schedule_input(Duration::ZERO, Input::Wake, network);
        self.process = Some(Process { driver, program, wake_time: None });
        Ok(())
    }
}
