//! A follower that needs a snapshot, and is first sent every kind of senseless one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use shardwright_code::Shape;
use shardwright_core::head::Head;
use shardwright_core::ids::ServerId;
use shardwright_core::index::Row;
use shardwright_core::rows;
use shardwright_host::Inbox;
use tokio::sync::mpsc;

use super::frames::{PATIENCE, Sent, round_trip, start};
use crate::message::{Body, Envelope, Reply, Request};
use crate::{Node, Settings};

/// Each spoils a snapshot that fits in one page.
const LIES: [fn(&mut Vec<Row>); 17] = [
    |rows| rows.swap(0, 1),
    |rows| rows.insert(0, rows[0].clone()),
    |rows| rows.push(rows[0].clone()),
    |rows| rows.push((Bytes::from("zz"), Bytes::new())),
    |rows| rows.clear(),
    |rows| rows.insert(0, (Bytes::new(), Bytes::new())),
    |rows| rows[0].0 = [&rows[0].0, &[0; 1 << 20][..]].concat().into(),
    |rows| rows[0].1.truncate(3),
    |rows| rows.iter_mut().filter(|row| row.0[0] == b'p').for_each(|row| row.1.clear()),
    |rows| rows.last_mut().unwrap().1.truncate(5),
    |rows| change_head(rows, |head| head.applied += 1000),
    |rows| change_head(rows, |head| head.term = 0),
    |rows| change_head(rows, |head| head.lineage = Default::default()),
    |rows| change_head(rows, |head| head.shape = Shape::new(25).unwrap()),
    |rows| change_head(rows, |head| head.sets.clear()),
    |rows| change_head(rows, |head| Arc::make_mut(&mut head.membership).voters.clear()),
    |rows| {
        change_head(rows, |head| {
            let membership = Arc::make_mut(&mut head.membership);
            membership.learners = membership.voters.clone();
        })
    },
];

fn change_head(rows: &mut [Row], change: fn(&mut Head)) {
    let (_, row) = rows.last_mut().unwrap();
    let mut head = rows::decode_head(row).unwrap();
    change(&mut head);
    *row = rows::encode_head(&head).into();
}

#[derive(Default)]
struct Liar {
    nodes: Mutex<Vec<Arc<Node>>>,
    /// The transfers that have been asked for. The first ones get one lie each.
    transfers: Mutex<BTreeSet<u64>>,
}

impl Liar {
    async fn carry(self: Arc<Self>, mut wire: mpsc::UnboundedReceiver<Sent>) {
        while let Some(Sent { from, to, lane, frame }) = wire.recv().await {
            let mut envelope = Envelope::decode(&frame).unwrap();
            match &mut envelope.body {
                Body::Request(_, Request::Snapshot { transfer, .. }) => {
                    self.transfers.lock().insert(*transfer);
                }
                Body::Reply(_, Reply::Snapshot { rows, .. }) => {
                    LIES.get(self.transfers.lock().len() - 1).inspect(|lie| lie(rows));
                }
                _ => {}
            }
            if let Some(node) = self.nodes.lock().get(usize::from(to.0)) {
                node.receive(from, lane, envelope.encode().concat().into());
            }
        }
    }
}

#[tokio::test]
async fn a_senseless_snapshot_is_refused_and_a_sound_one_is_fetched() {
    let (wire, sent) = mpsc::unbounded_channel();
    let liar = Arc::new(Liar::default());
    tokio::spawn(liar.clone().carry(sent));
    let add_server = |id| {
        let settings = Settings { log_keep_bytes: 2000, ..Settings::default() };
        let node = start(ServerId(id), settings, &wire);
        liar.nodes.lock().push(node.clone());
        node
    };
    let mut nodes: Vec<_> = (0..3).map(add_server).collect();
    let story = async {
        for turn in 0..100 {
            while round_trip(&nodes, turn).await != Ok(true) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        nodes.push(add_server(3));
        while nodes[3].applied_head().is_none_or(|head| head.position < 100) {
            assert_eq!(nodes[3].stopped().now_or_never(), None);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, story).await.expect("the follower does not catch up");
    let transfers = liar.transfers.lock().len();
    assert!(transfers > LIES.len(), "the follower caught up after {transfers} transfers");
}
