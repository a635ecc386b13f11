//! A follower that needs a snapshot, and is first sent every kind of malformed one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use shardwright_api::Position;
use shardwright_core::model::ids::{Owner, ServerId};
use shardwright_core::model::index::{Index, Row, TableInfo};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::rows::META;
use shardwright_core::state::read::State;

use shardwright_core::recovery::snapshot::{self, Summary};
use shardwright_env::{Inbox, MemoryDisk};
use shardwright_erasure::Shape;
use shardwright_runtime::rpc::message::{Body, Envelope, Reply, Request, SnapshotRequest};
use shardwright_runtime::settings::Settings;
use shardwright_store::{ImportedLevel, IndexSizes, LsmIndex, RowRange};
use tokio::sync::mpsc;

use super::frames::{Sent, TIMEOUT, round_trip, start};
use crate::node::Node;

/// Each spoils the rows of a snapshot, which are then put in tables with sound checksums.
const LIES: [fn(&mut Vec<Row>); 15] = [
    |rows| rows.last_mut().unwrap().1.truncate(2),
    |rows| rows.push((Bytes::from("zz"), Bytes::new())),
    |rows| rows.retain(|row| row.0 != META),
    |rows| rows.insert(0, (Bytes::new(), Bytes::new())),
    |rows| rows[0].0 = [&rows[0].0, &[0; 1 << 20][..]].concat().into(),
    |rows| rows[0].1.truncate(3),
    |rows| rows.iter_mut().filter(|row| row.0[0] == b'p').for_each(|row| row.1.clear()),
    |rows| meta_row(rows).truncate(5),
    |rows| change_meta(rows, |meta| meta.applied += 1000),
    |rows| change_meta(rows, |meta| meta.term = 0),
    |rows| change_meta(rows, |meta| meta.lineage = Default::default()),
    |rows| change_meta(rows, |meta| meta.numbering = Numbering::uniform(Shape::new(25).unwrap())),
    |rows| change_meta(rows, |meta| meta.sets.clear()),
    |rows| change_meta(rows, |meta| Arc::make_mut(&mut meta.membership).voters.clear()),
    |rows| {
        change_meta(rows, |meta| {
            let membership = Arc::make_mut(&mut meta.membership);
            membership.learners = membership.voters.clone();
        })
    },
];

fn meta_row(rows: &mut [Row]) -> &mut Bytes {
    &mut rows.iter_mut().find(|row| row.0 == META).unwrap().1
}

fn change_meta(rows: &mut [Row], change: fn(&mut ClusterMeta)) {
    let row = meta_row(rows);
    let mut meta = ClusterMeta::decode(row).unwrap();
    change(&mut meta);
    *row = meta.encode().into();
}

/// Each spoils the list of a snapshot that is sound otherwise, and has several tables in one run.
const FALSE_LISTS: [fn(&mut Vec<TableInfo>); 5] = [
    |tables| tables.swap(0, 1),
    |tables| tables.insert(0, tables[0]),
    |tables| tables.push(TableInfo { id: u64::MAX, ..tables[0] }),
    |tables| tables.clear(),
    // To the receiver, this is a table that has rotted.
    |tables| tables[0].sum ^= 1,
];

const FORGERIES: usize = LIES.len() + FALSE_LISTS.len();

/// A checkpoint that no voter has.
struct Forgery {
    applied: u64,
    tables: Vec<TableInfo>,
    /// The bytes of the tables, by their checksums.
    files: BTreeMap<u32, Vec<u8>>,
}

impl Forgery {
    fn new(state: &State, number: usize) -> Forgery {
        let mut rows = state.all_rows().unwrap();
        LIES.get(number).inspect(|lie| lie(&mut rows));
        let owner = Owner { cluster: 1, server: ServerId(0) };
        let sizes = IndexSizes {
            block_bytes: 500,
            group_blocks: 2,
            table_bytes: 1000,
            ..IndexSizes::default()
        };
        let index = LsmIndex::create(MemoryDisk::new(1).shared(), owner, sizes).unwrap();
        let ranges: Vec<RowRange> = vec![Box::new(rows.into_iter())];
        index.import(vec![ImportedLevel { raw_bytes: 0, ranges }]).unwrap();
        let export = index.export().unwrap();
        let mut tables = export.tables().to_vec();
        let read = |at: usize| export.read(at, 0, tables[at].bytes as usize).unwrap();
        let mut files: BTreeMap<_, _> =
            (0..tables.len()).map(|at| (tables[at].sum, read(at))).collect();
        files.insert(tables[0].sum ^ 1, read(0));
        number.checked_sub(LIES.len()).inspect(|&at| FALSE_LISTS[at](&mut tables));
        Forgery { applied: state.meta.applied, tables, files }
    }

    fn answer(&self, request: SnapshotRequest) -> Reply {
        match request {
            SnapshotRequest::Tables { .. } => {
                let summary = Summary::of(self.applied, &self.tables);
                Reply::Tables { member: u64::MAX, summary, tables: self.tables.clone() }
            }
            SnapshotRequest::Chunk { table, offset, len } => {
                let table = self.tables.iter().find(|listed| listed.id == table).unwrap();
                let bytes = &self.files[&table.sum][offset as usize..][..len as usize];
                let sum = snapshot::chunk_sum(table.id, offset, bytes);
                Reply::Chunk { bytes: Bytes::copy_from_slice(bytes), sum }
            }
            SnapshotRequest::Release => Reply::Refused,
        }
    }
}

/// The forgery for a pass, if any, given its number and whether it asks the first source that was chosen.
type Forge = fn(&State, usize, bool) -> Option<Forgery>;

struct Liar {
    forge: Forge,
    nodes: Mutex<Vec<Arc<Node>>>,
    /// The passes that have been asked for.
    passes: Mutex<BTreeMap<u64, Option<Forgery>>>,
}

impl Liar {
    async fn carry(self: Arc<Self>, mut wire: mpsc::UnboundedReceiver<Sent>) {
        let (mut answers, mut first_source) = (BTreeMap::new(), None);
        while let Some(Sent { from, to, lane, frame }) = wire.recv().await {
            let Some(node) = self.nodes.lock().get(usize::from(to.0)).cloned() else { continue };
            let mut envelope = Envelope::decode(&frame).unwrap();
            match &mut envelope.body {
                &mut Body::Request(id, Request::Snapshot { pass, request }) => {
                    let mut passes = self.passes.lock();
                    let number = passes.len();
                    let forgery = passes.entry(pass).or_insert_with(|| {
                        let state = node.server.get().unwrap().order.voter().unwrap().state();
                        (self.forge)(&state, number, *first_source.get_or_insert(to) == to)
                    });
                    answers.extend(forgery.as_ref().map(|it| ((from, id), it.answer(request))));
                }
                Body::Reply(id, reply) => {
                    if let Some(answer) = answers.remove(&(to, *id)) {
                        *reply = answer;
                    }
                }
                _ => {}
            }
            node.receive(from, lane, envelope.encode().concat().into());
        }
    }
}

/// Has a follower catch up from a snapshot, and returns how many passes that took.
async fn catch_up(forge: Forge) -> usize {
    let (wire, sent) = mpsc::unbounded_channel();
    let liar = Arc::new(Liar { forge, nodes: Mutex::default(), passes: Mutex::default() });
    tokio::spawn(liar.clone().carry(sent));
    let add_server = |id| {
        let settings = Settings { log_keep_bytes: 2000, ..Settings::default() };
        let node = start(ServerId(id), settings, &wire);
        liar.nodes.lock().push(node.clone());
        node
    };
    let mut nodes: Vec<_> = (0..3).map(add_server).collect();
    let scenario = async {
        for turn in 0..100 {
            while round_trip(&nodes, turn).await != Ok(true) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        nodes.push(add_server(3));
        while nodes[3].applied_meta().is_none_or(|meta| meta.position < Position(100)) {
            assert_eq!(nodes[3].stopped().now_or_never(), None);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, scenario).await.expect("the follower does not catch up");
    liar.passes.lock().len()
}

#[tokio::test]
async fn a_senseless_snapshot_is_refused_and_a_sound_one_is_fetched() {
    let forge: Forge = |state, number, _| (number < FORGERIES).then(|| Forgery::new(state, number));
    let passes = catch_up(forge).await;
    assert!(passes > FORGERIES, "the follower caught up after {passes} passes");
}

/// As under steady writes, that source has new tables to give at every pass.
#[tokio::test]
async fn a_source_with_a_rotten_table_is_given_up() {
    let forge: Forge = |state, number, is_first_source| {
        let mut rotten = Forgery::new(state, FORGERIES - 1);
        rotten.tables.iter_mut().for_each(|table| table.id += 1000 * number as u64);
        is_first_source.then_some(rotten)
    };
    assert!(catch_up(forge).await > 1);
}
