//! Turning a pack into sealed shares, and checking them. Every share that is stored comes from here.
//!
//! One server codes all the shares of a pack, so one wrong bit in its memory could spoil them all.
//! The order of the steps leaves no moment at which a bit can flip unnoticed:
//!
//! 1. The layers are coded, and sealed. A later change fails the holder's check of the seal.
//! 2. The fingerprints of those same bytes must be those of a codeword, in every layer.
//! 3. That codeword's plain fragments, in the pack's order, must have the checksum that the pack's values arrived with.

use std::ops::RangeInclusive;

use bytes::Bytes;
use shardwright_api::Checksummed;
use shardwright_core::bit_flips::Site;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::arrangement::{pack_checksum, row_checksum};
use shardwright_core::model::ids::{PackId, Place};
use shardwright_core::model::seal::{Label, Sealed, checksum, extend_checksum};
use shardwright_erasure::{
    Code, CodeRow, Coded, Consistency, Fingerprint, Level, PackLayout, Shape,
};
use shardwright_runtime::context::Context;

/// Some layers of the share of the server at a place of the set.
pub(crate) type Wanted = (Place, RangeInclusive<Level>);

/// The sealed layers of each wanted share, or `None` if the pack has changed in memory or cannot be
/// coded correctly.
pub(crate) fn seal_shares(
    context: &Context,
    id: PackId,
    pack: &Checksummed,
    wanted: &[Wanted],
) -> Option<Vec<Vec<Sealed>>> {
    let attempt = |code: &Code| {
        let shares = seal_and_check(context, code, id, pack, wanted);
        if shares.is_none() {
            context.report_memory_error("a pack that was being coded");
        }
        shares
    };
    // The fault may lie in the code's own tables, so the second attempt makes new ones.
    let retry = || pack.is_intact().then(|| attempt(&Code::new(context.identity.shape)))?;
    attempt(&context.code).or_else(retry)
}

/// The same for one share.
pub(crate) fn seal_share(
    context: &Context,
    id: PackId,
    pack: &Checksummed,
    wanted: Wanted,
) -> Option<Vec<Sealed>> {
    seal_shares(context, id, pack, &[wanted])?.pop()
}

fn seal_and_check(
    Context { identity, .. }: &Context,
    code: &Code,
    id: PackId,
    pack: &Checksummed,
    wanted: &[Wanted],
) -> Option<Vec<Vec<Sealed>>> {
    let shape = identity.shape;
    let rows = Vec::from_iter(wanted.iter().map(|&(place, _)| id.row(shape, place)));
    let Some(level) = wanted.iter().map(|(_, layers)| *layers.end()).max() else {
        return Some(Vec::new());
    };
    let (first, last) = (rows.iter().min()?.0, rows.iter().max()?.0);
    let layout = match wanted.len() == 1 && Flaw::IgnoreLayout.is_planted() {
        true => PackLayout::new(shape, pack.bytes.len(), None),
        false => id.layout(shape, pack.bytes.len()),
    };
    let fragments = layout.to_fragments(&pack.bytes);
    let Coded { shares, plain } = code.encode_rows(&fragments, first..last + 1, level);

    // What is to be compared, by layer. A share's plain pieces are these very bytes.
    let numbered = |pieces: &Vec<Bytes>| Vec::from_iter(shape.rows().zip(pieces.iter().cloned()));
    let mut pieces = Vec::from_iter(plain.iter().map(numbered));
    let mut seal = |place, row: CodeRow, layer: Level| {
        let at = usize::from(layer);
        let bytes = Site::Coder.expose(shares[row.0 - first][at].clone());
        if !plain[at].iter().any(|piece| piece.as_ptr() == bytes.as_ptr()) {
            pieces[at].push((row, bytes.clone()));
        }
        let owner = identity.owner_of(identity.server(place));
        Sealed::new(Label { pack: id, owner, layer }, bytes)
    };
    let sealed = (wanted.iter().zip(rows))
        .map(|((place, layers), row)| layers.clone().map(|it| seal(*place, row, it)).collect())
        .collect();

    let print = |(row, bytes): &(CodeRow, Bytes)| (*row, Fingerprint::of(bytes));
    let prints = Vec::from_iter(pieces.iter().map(|layer| layer.iter().map(print).collect()));
    let len = pack.bytes.len();
    let sums = shape.rows().zip(&plain[0]).map(|(row, bytes)| row_checksum(layout, row, 0, bytes));
    let is_right = code.compare(len, &prints) == Consistency::Layers(prints.len())
        && pack_checksum(layout, sums) == padded_checksum(shape, len as u32, pack.checksum);
    (is_right || Flaw::TrustCoder.is_planted()).then_some(sealed)
}

/// The checksum of a pack and its padding, given the pack's own.
pub(crate) fn padded_checksum(shape: Shape, len: u32, of_pack: u32) -> u32 {
    let padding = len.next_multiple_of(shape.threshold() as u32) - len;
    extend_checksum(of_pack, checksum(&[0; Shape::MAX_SERVERS][..padding as usize]), padding)
}
