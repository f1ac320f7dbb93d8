//! Serves ethrex's JSON-RPC and Engine API without a peer-to-peer network.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use ethrex_blockchain::Blockchain;
use ethrex_p2p::network::P2PContext;
use ethrex_p2p::peer_handler::PeerHandler;
use ethrex_p2p::peer_table::PeerTableServer;
use ethrex_p2p::rlpx::initiator::RLPxInitiator;
use ethrex_p2p::sync::SyncMode;
use ethrex_p2p::sync_manager::SyncManager;
use ethrex_p2p::types::{NetworkConfig, Node, NodeRecord};
use ethrex_p2p::utils::public_key_from_signing_key;
use ethrex_rpc::{ClientVersion, RpcNamespace, start_api};
use ethrex_storage::{EngineType, Store};

#[derive(Parser)]
struct Arguments {
    genesis: PathBuf,
    jwt_secret: PathBuf,
    rpc_address: SocketAddr,
    engine_address: SocketAddr,
    /// For a RocksDB database [default: a store in memory].
    data_directory: Option<PathBuf>,
}

/// ethrex keeps its newest states only in memory, so a start executes their blocks again.
async fn restore_head_state(
    store: &Store,
    blockchain: &Blockchain,
) -> Result<(), Box<dyn std::error::Error>> {
    let mut blocks = Vec::new();
    for number in (1..=store.get_latest_block_number().await?).rev() {
        let block = store.get_block_by_number(number).await?.ok_or("a block is missing")?;
        if store.has_state_root(block.header.state_root)? {
            break;
        }
        blocks.push(block);
    }
    Ok(blocks.into_iter().rev().try_for_each(|block| blockchain.add_block_pipeline(block, None))?)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let genesis = serde_json::from_slice(&std::fs::read(arguments.genesis)?)?;
    let secret = hex::decode(std::fs::read_to_string(arguments.jwt_secret)?.trim())?;
    let mut store = match arguments.data_directory {
        Some(directory) => Store::new(directory, EngineType::RocksDB)?,
        None => Store::new("", EngineType::InMemory)?,
    };
    store.add_initial_state(genesis).await?;
    let blockchain = Arc::new(Blockchain::default_with_store(store.clone()));
    restore_head_state(&store, &blockchain).await?;

    // The API needs these parts of a peer-to-peer node. None of them listens, or gets a peer.
    let key = secp256k1::SecretKey::from_byte_array(&[1; 32])?;
    let node = Node::new(Ipv4Addr::LOCALHOST.into(), 0, 0, public_key_from_signing_key(&key));
    let table = PeerTableServer::spawn(node.node_id(), 0, store.clone());
    let context = P2PContext::new(
        node.clone(),
        NetworkConfig::from_node(&node),
        Default::default(),
        key,
        table.clone(),
        store.clone(),
        blockchain.clone(),
        String::new(),
        None,
        1000,
        100.0,
    )?;
    let peers = PeerHandler::new(table, RLPxInitiator::spawn_on_thread(context));
    let sync_manager = SyncManager::new(
        peers.clone(),
        &SyncMode::Full,
        Default::default(),
        blockchain.clone(),
        store.clone(),
        PathBuf::new(),
    );

    let get_name = || String::from("ethrex");
    start_api(
        arguments.rpc_address,
        None,
        arguments.engine_address,
        store,
        blockchain,
        secret.into(),
        node.clone(),
        NodeRecord::from_node(&node, 1, &key)?,
        sync_manager.await,
        peers,
        ClientVersion::new(get_name(), get_name(), get_name(), get_name(), get_name(), get_name()),
        None,
        30_000_000,
        String::new(),
        [RpcNamespace::Eth].into(),
        Default::default(),
    )
    .await?;
    Ok(())
}
