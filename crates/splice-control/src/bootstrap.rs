//! Explicit changes to the data directories of stopped nodes. Nothing else creates a cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use openraft::{EntryPayload, LogIdOptionExt, entry::RaftEntry};
use splice_identity::write_private_file;
use splice_map::{Command, FormatVersion, RouteMap};

use crate::{
    Config, Peer,
    certificates::Certificates,
    clock::get_unix_time_ms,
    old_disk::remove_planned_members,
    raft::{Entry, LogId, MemberId, Vote, encode_proposal, generate_member_id},
    record::decode_versioned_record,
    storage::{Change, Database, MarkFile, SnapshotFile},
};

/// An operator's override of the checks that keep a node from starting.
#[derive(Debug, Clone)]
pub enum Recovery {
    /// Asserts that the disk is not an old copy. The assertion holds until the machine reboots.
    TrustDisk,
    /// Makes the node the only member of a new cluster, which starts by restoring `backup_file`, or
    /// else the map on the node's disk.
    ForceNewCluster { backup_file: Option<PathBuf> },
}

/// Creates the data directory of each founding member. The directories may then be moved.
pub fn bootstrap_cluster(members: &[(Peer, PathBuf)]) -> anyhow::Result<()> {
    let names: BTreeSet<_> = members.iter().map(|(peer, _)| &peer.name).collect();
    ensure!(
        !names.is_empty() && names.len() == members.len(),
        "a cluster needs at least one control node and distinct names, got {members:?}"
    );
    for (_, directory) in members {
        let is_used = fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!is_used, "data directory {directory:?} is not empty");
    }
    let members: BTreeMap<_, _> =
        members.iter().map(|member| (generate_member_id(), member)).collect();
    let peers = members.iter().map(|(id, (peer, _))| (*id, peer.clone())).collect();
    let command = Command::RecordAudit { action: "create the cluster".into() };
    let changes = build_first_changes(peers, "init", command);
    for (member_id, (_, directory)) in members {
        Database::create(directory, member_id, &changes)
            .with_context(|| format!("cannot create data directory {directory:?}"))?;
    }
    Ok(())
}

/// Applies `recovery` to a stopped node.
pub fn recover_node(config: &Config, recovery: Recovery) -> anyhow::Result<()> {
    let directory = &config.data_directory;
    check_owner(directory)?;
    check_owner(&config.credentials.key_file)?;
    let certificates = Certificates::load(config)?;
    // Opening fails while the node runs.
    let database = Database::open(directory)
        .with_context(|| format!("cannot open data_directory {directory:?}"))?;
    let empty_message = format!("data_directory {directory:?} is empty");
    let database = match &recovery {
        Recovery::TrustDisk => {
            let mut database = database.context(empty_message)?;
            database.header.history_id = rand::random();
            database.commit(&[])?;
            database
        }
        Recovery::ForceNewCluster { backup_file } => {
            let own_backup =
                database.map(|database| save_backup(&database, directory)).transpose()?;
            let backup = match backup_file {
                Some(path) => fs::read(path).with_context(|| format!("cannot read {path:?}"))?,
                None => own_backup.context(empty_message)?,
            };
            RouteMap::decode_snapshot(&backup).context("the backup is invalid")?;
            tracing::warn!(
                "control learns later revocations from the running gateways and the agents. If none \
                 is left, issue a new key, remove them, and check `splice key list`"
            );
            // The new id keeps the former members from reaching this node.
            let member_id = generate_member_id();
            let peer =
                Peer { name: certificates.node_name, address: config.get_advertised_address() };
            let changes = build_first_changes(
                [(member_id, peer)].into(),
                "force-new-cluster",
                Command::Restore { backup },
            );
            let database = Database::create(directory, member_id, &changes)?;
            remove_planned_members(directory)?;
            tracing::warn!(
                "after a reboot, the node waits for the other nodes in control_addresses: add them \
                 as members, or remove them from that list"
            );
            // A key that is issued after this command must state a later second than the restore.
            thread::sleep(Duration::from_millis(1_000 - get_unix_time_ms() % 1_000));
            database
        }
    };
    MarkFile::create(&certificates.mark_file, &database.header, None)?;
    tracing::warn!(?recovery, ?directory, "applied the override; start the node now");
    Ok(())
}

/// Refuses root if `path` shows that the node has another user, which could not open the files that
/// root would create. A missing path counts as its parent.
fn check_owner(path: &Path) -> anyhow::Result<()> {
    let metadata = path.ancestors().find_map(|path| path.metadata().ok());
    let owner_id = metadata.map_or(0, |metadata| metadata.uid());
    ensure!(
        owner_id == 0 || !rustix::process::geteuid().is_root(),
        "{path:?} belongs to user id {owner_id}, which could not open the files that root creates: \
         run the override as that user, with `sudo -u '#{owner_id}'`"
    );
    Ok(())
}

/// The first proposal also puts the map in the current format version.
fn build_first_changes(
    peers: BTreeMap<MemberId, Peer>,
    actor: &str,
    command: Command,
) -> [Change; 2] {
    let vote = Vote::new(0, 0);
    let proposal =
        encode_proposal(FormatVersion::CURRENT, get_unix_time_ms(), actor.into(), None, command);
    let entries = vec![
        Entry::new_membership(LogId::new(vote.leader_id, 0), peers.into()),
        Entry::new_normal(LogId::new(vote.leader_id, 1), proposal),
    ];
    [Change::SaveVote(vote), Change::Append(entries)]
}

/// Applies the whole log, committed or not, to the snapshot, and saves the result in `directory`.
fn save_backup(database: &Database, directory: &Path) -> anyhow::Result<Vec<u8>> {
    let (mut map, first_index) = match SnapshotFile::new(directory).read()? {
        Some(saved) => {
            (RouteMap::decode_snapshot(&saved.snapshot)?, saved.meta.last_log_id.next_index())
        }
        None => (RouteMap::new(FormatVersion::V1), 0),
    };
    for entry in database.read_entries()?.split_off(&first_index).into_values() {
        if let EntryPayload::Normal(proposal) = entry.payload {
            let (version, proposal) = decode_versioned_record(&proposal.0)?;
            map.apply_logged(version, proposal);
        }
    }
    let backup = map.encode_snapshot();
    write_private_file(
        &directory.join(format!("replaced-{}.backup", get_unix_time_ms())),
        &backup,
    )?;
    Ok(backup)
}
