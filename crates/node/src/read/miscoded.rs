//! Reading around *miscoded* shares, and finding out whose they are.
//!
//! Such a share was wrong before its checksums were made, as by a server's faulty memory. It shows
//! only when a value fails its own checksum although every block has passed. The reader then
//! decodes from other shares, and leaves its [`Suspicions`] for
//! [`crate::maintenance::miscoded`] to follow up.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::{Extent, Pack};
use shardwright_core::model::seal::{Sealed, checksum, seal_layers};
use shardwright_core::policy::health::Work;
use shardwright_env::{Env, Lane};
use shardwright_erasure::{Code, CodeRow, Level};
use tokio::sync::Notify;

use super::Reader;
use super::decode::{Share, decode_from_fewest};
use super::stripe::Stripe;

/// How many random orders of the shares are tried after their rotations.
const SHUFFLES: usize = 64;
/// How many are tried on a single column. One in 200 avoids six wrong shares of 25.
const COLUMN_SHUFFLES: usize = 2048;
/// Further suspicions are dropped. The next read of such a pack raises them again.
const MAX_SUSPICIONS: usize = 4096;
/// The same for packs that could not be decoded, which every ping names.
const MAX_UNDECODABLE: usize = 256;

/// What reads have found out, and nobody has acted on yet.
#[derive(Default)]
pub(crate) struct Suspicions {
    /// The packs that have a wrong share on a server that is not known.
    pub(crate) packs: Mutex<BTreeSet<PackId>>,
    /// The wrong shares whose holders have not been told.
    pub(crate) shares: Mutex<BTreeSet<(PackId, ServerId)>>,
    /// Signalled when one is added to `shares`.
    pub(crate) has_culprit: Notify,
}

/// The outcome of comparing a pack's shares with what they should be.
pub(crate) struct Audit {
    /// What this server's share should be.
    pub(crate) own_layers: Vec<Sealed>,
    /// Whether it found a wrong share, or else saw every share.
    pub(crate) is_conclusive: bool,
}

impl Reader {
    /// Reads an extent that has failed its checksum. It is not known which share is wrong, so this
    /// fetches all that it can, and decodes from them in many orders.
    pub(super) async fn search_shares(&self, extent: &Extent, lane: Lane) -> Option<Bytes> {
        self.context.counters.miscoded_reads.inc();
        tracing::error!(pack = %extent.pack, "a share is miscoded, so the value is decoded from others");
        let (rows, bytes) = self.find_right_bytes(extent, lane).await.unzip();
        let rows = rows.unwrap_or_default();
        if rows.is_empty() {
            insert_bounded(&self.suspicions.packs, extent.pack, MAX_SUSPICIONS);
        }
        rows.into_iter().for_each(|row| self.blame(extent, row));
        bytes
    }

    /// The bytes of an extent, and the plain rows whose fragments differ from them. If enough
    /// shares came but no choice was right, the pack is undecodable until an audit has read it.
    async fn find_right_bytes(&self, extent: &Extent, lane: Lane) -> Option<(Vec<CodeRow>, Bytes)> {
        let (env, shape) = (&self.context.env, self.context.identity.shape);
        let servers = shape.servers();
        let _memory =
            self.decodes.reserve(u64::from(extent.pack_len) * servers as u64).await.ok()?;
        let gather = async |stripe: Stripe| {
            let holders = extent.set.servers(shape);
            let arrivals = self.ask_for_shares(holders, extent, &stripe.columns, lane);
            let limit = env.sleep(self.wait_for_shares(extent, lane));
            (stripe, arrivals.take_until(limit).collect::<Vec<_>>().await)
        };
        let stripes = Stripe::across(&self.context.code, extent, 0..extent.len as usize);
        let mut gathered = join_all(stripes.into_iter().map(gather)).await;
        let (context, extent) = (self.context.clone(), *extent);
        let search = move || {
            // The order in which the rows' shares are tried.
            let mut ranks: Vec<u64> = (0..servers as u64).collect();
            let mut unlikely = Vec::new();
            let mut has_enough = false;
            let found = (0..servers + SHUFFLES).find_map(|attempt| {
                if attempt == servers {
                    let of =
                        |(_, shares): &(_, Vec<_>)| outvoted(&context.code, &context.env, shares);
                    unlikely.extend(gathered.iter().flat_map(of));
                }
                if attempt < servers {
                    ranks.rotate_right(1);
                } else {
                    ranks.fill_with(|| context.env.random());
                }
                // The vote may be wrong, so every other attempt ignores it.
                for row in unlikely.iter().filter(|_| attempt % 2 == 0) {
                    ranks[row.0] = u64::MAX;
                }
                let decode = |(stripe, shares): &mut (Stripe, Vec<Share>)| {
                    shares.sort_by_key(|&(row, _)| ranks[row.0]);
                    decode_from_fewest(&context.code, extent.pack_len, stripe, shares)
                };
                let bytes = gathered.iter_mut().map(decode).collect::<Option<Vec<_>>>()?.concat();
                has_enough = true;
                let is_right = checksum(&bytes) == extent.checksum;
                is_right.then(|| (contradicted(&gathered, &bytes), Bytes::from(bytes)))
            });
            if found.is_none() && has_enough {
                insert_bounded(&context.undecodable, extent.pack, MAX_UNDECODABLE);
            }
            found
        };
        self.context.computations.run(search).await
    }

    /// Reads and verifies a whole pack of this set, codes it afresh, and blames each server whose
    /// share differs. This finds wrong parity and upper layers too.
    pub(crate) async fn audit(&self, id: PackId, pack: &Pack) -> Option<Audit> {
        let (identity, lane) = (self.context.identity, Lane::Background);
        let extent = pack.extent(identity.set(), id);
        let _memory = self.rebuilds.reserve(pack.len.into()).await.ok()?;
        let bytes = self.read_in_background(&extent).await?;
        let encode = async |row, level| {
            let (context, bytes) = (self.context.clone(), bytes.clone());
            self.compute(pack.len, move || context.code.encode_row(&bytes, row, level)).await
        };
        let columns = 0..self.context.code.layer_len(pack.len as usize, 0);
        let by_layer = self.context.code.columns_by_layer(pack.len as usize, columns.clone());
        let (mut has_found, mut seen) = (false, 0);
        for server in extent.set.servers(identity.shape) {
            if !self.context.peers.can_do(server, Work::Necessary) {
                continue;
            }
            let mut asked = self.ask_for_shares([server], &extent, &columns, lane);
            let Some((row, held)) = asked.next().await else { continue };
            let right = encode(row, (held.len() - 1) as Level).await;
            let right = right.iter().zip(&by_layer).map(|(layer, range)| &layer[range.clone()]);
            if !right.eq(held.iter().map(|layer| &layer[..])) {
                self.blame(&extent, row);
                has_found = true;
            }
            seen += 1;
        }
        let own =
            encode(id.row(identity.shape, identity.me.place(identity.shape)), pack.level).await;
        Some(Audit {
            own_layers: seal_layers(id, identity.owner(), &own, 0..=pack.level),
            is_conclusive: has_found || seen == identity.shape.servers(),
        })
    }

    fn blame(&self, extent: &Extent, row: CodeRow) {
        let (shape, pack) = (self.context.identity.shape, extent.pack);
        let server = extent.set.server(shape, pack.place(shape, row));
        if insert_bounded(&self.suspicions.shares, (pack, server), MAX_SUSPICIONS) {
            tracing::error!(%pack, %server, "this server holds a miscoded share, and will replace it");
            self.suspicions.has_culprit.notify_one();
        }
    }
}

fn insert_bounded<T: Ord>(set: &Mutex<BTreeSet<T>>, item: T, limit: usize) -> bool {
    let mut set = set.lock();
    set.len() < limit && set.insert(item)
}

/// The rows whose layer 0 is probably wrong. Random orders of whole shares would hardly ever avoid
/// many wrong ones. But each column is a codeword by itself, and thousands of orders can be tried
/// on one, to see which rows most of the others contradict.
fn outvoted(code: &Code, env: &Env, shares: &[Share]) -> Vec<CodeRow> {
    let mut trusted: Vec<_> = shares.iter().map(|(row, it)| (*row, it[0].clone())).collect();
    let mut outvoted = Vec::new();
    let threshold = code.shape().threshold();
    while trusted.len() > threshold
        && let Some(&(_, at)) = dissenters(code, &trusted).first()
    {
        // A share that is wrong in another column still has a vote in this one.
        let mut column: Vec<_> =
            shares.iter().map(|(row, it)| (*row, it[0].slice(at..=at))).collect();
        let mut fewest = dissenters(code, &column);
        for _ in 0..COLUMN_SHUFFLES {
            // No other codeword can be as close as this.
            if fewest.len() * 2 <= shares.len() - threshold {
                break;
            }
            column.sort_by_cached_key(|_| env.random());
            fewest = std::cmp::min_by_key(fewest, dissenters(code, &column), Vec::len);
        }
        // The trusted rows disagree in this column, so at least one of them is among these.
        outvoted.extend(fewest.into_iter().map(|(row, _)| row));
        trusted.retain(|(row, _)| !outvoted.contains(row));
    }
    outvoted
}

/// The rows that disagree with the first K of these fragments, and the first column where each does.
fn dissenters(code: &Code, fragments: &[(CodeRow, Bytes)]) -> Vec<(CodeRow, usize)> {
    let (first, others) = fragments.split_at(code.shape().threshold());
    let plain: Vec<_> = (0..first.len()).map(CodeRow).collect();
    let plain = code.rebuild(&plain, first).expect("the rows differ, and their lengths do not");
    let implied = code.encode(&plain.concat().into(), 0);
    let dissent = |(row, bytes): &(CodeRow, Bytes)| {
        Some((*row, bytes.iter().zip(&implied[row.0][0]).position(|(a, b)| a != b)?))
    };
    others.iter().filter_map(dissent).collect()
}

/// The plain rows whose pieces differ from the `right` bytes of all the stripes, end to end.
fn contradicted(gathered: &[(Stripe, Vec<Share>)], mut right: &[u8]) -> Vec<CodeRow> {
    let mut rows = Vec::new();
    for (Stripe { columns, pieces }, shares) in gathered {
        for (row, range) in pieces {
            let expected =
                right.split_off(..range.len()).expect("the bytes are those of the stripes");
            let within: Range<usize> = range.start - columns.start..range.end - columns.start;
            let differs =
                |(given, layers): &Share| given == row && layers[0][within.clone()] != *expected;
            rows.extend(shares.iter().any(differs).then_some(*row));
        }
    }
    rows
}
