//! The layered code: a share of level L is 1/(K−L) of the pack, which is the least it could be.
//!
//! Layer 0 is an ordinary Reed-Solomon fragment, so K servers can rebuild the pack. To manage with
//! one server fewer, invent one. *Stand-in* 1 has a row of the code like any server, but no disk:
//! its fragment is itself coded, with threshold K−1, and the pieces are the servers' layer 1. Now
//! K−1 servers can work out what the stand-in holds, and with it they are K.
//!
//! The step repeats. Stand-in j holds layers 0 to j−1, and layer j is that whole share coded with
//! threshold K−j. With five servers, K = 3, and a pack of 6 bytes:
//!
//! ```text
//!           codes                  threshold   bytes   held by
//! layer 0   the pack      6 bytes      3         2     the servers, stand-ins 1 and 2
//! layer 1   stand-in 1    2 bytes      2         1     the servers, stand-in 2
//! layer 2   stand-in 2    3 bytes      1         3     the servers
//! ```
//!
//! Decoding runs from the top. K−L shares of layer L yield stand-in L. That makes K−L+1 shares of
//! layer L−1, which yield stand-in L−1, and so on down to the pack. No layer depends on those above
//! it, so a lower level is a prefix of a higher one.
//!
//! Stand-in j has row N+j−1. Each layer pads its message with fewer zeros than its threshold.
//! Layer F has threshold 1 and needs no coding: it is stand-in F's share as it stands, the same for
//! every server.

use std::ops::Range;

use bytes::Bytes;

use crate::reed_solomon::{self, MAX_PIECES, Piece, ReedSolomon};
use crate::{CodeRow, DecodeError, Level, Shape};

const _: () = assert!(Shape::MAX_SERVERS + Shape::MAX_SERVERS / 2 <= MAX_PIECES);

/// The erasure code for one size of set. Cheap to make, and meant to be shared between threads.
pub struct Code {
    shape: Shape,
    /// By layer, with thresholds from K down to 1.
    layers: Vec<ReedSolomon>,
    /// The same codes with tables of their own, so that a fault in the coder's cannot pass a check.
    pub(crate) checks: Vec<ReedSolomon>,
}

/// Some rows of a coded pack, with what they were coded from.
pub struct Coded {
    /// The share of each row that was asked for.
    pub shares: Vec<Vec<Bytes>>,
    /// The plain pieces of each layer. Those of layer 0 are the pack and its padding.
    pub plain: Vec<Vec<Bytes>>,
}

impl Code {
    /// The code for sets of this shape.
    pub fn new(shape: Shape) -> Code {
        let rows = shape.servers() + usize::from(shape.faults());
        let codes = || (1..=shape.threshold()).rev().map(|k| ReedSolomon::new(k, rows)).collect();
        Code { shape, layers: codes(), checks: codes() }
    }

    /// The shape that this code was made for.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The bytes in this layer of any share. Layer 0 has ⌈`pack_len`/K⌉, and those beyond F have none.
    pub fn layer_len(&self, pack_len: usize, layer: Level) -> usize {
        self.spans(pack_len).nth(layer.into()).map_or(0, |span| span.len())
    }

    /// The bytes in a share of this level.
    pub fn share_len(&self, pack_len: usize, level: Level) -> usize {
        self.spans(pack_len).take(usize::from(level) + 1).last().map_or(0, |span| span.end)
    }

    /// Every row's share, as layers 0 through `level`. Plain fragments are slices of `pack`, unless
    /// they need padding.
    ///
    /// # Panics
    /// If `pack` is empty or `level` is beyond F.
    pub fn encode(&self, pack: &Bytes, level: Level) -> Vec<Vec<Bytes>> {
        self.encode_rows(pack, 0..self.shape.servers(), level).shares
    }

    /// One row of [`encode`](Self::encode), at a fraction of the cost.
    ///
    /// # Panics
    /// If `pack` is empty, `level` is beyond F, or there is no such row.
    pub fn encode_row(&self, pack: &Bytes, CodeRow(row): CodeRow, level: Level) -> Vec<Bytes> {
        self.encode_rows(pack, row..row + 1, level).shares.remove(0)
    }

    /// The pack, from rows and their shares. The levels may differ, and the lowest that is enough
    /// is used. Fails with [`DecodeError::TooFew`], before any arithmetic, exactly when
    /// [`Shape::rebuild_level`] finds none.
    pub fn decode(
        &self,
        pack_len: usize,
        shares: &[(CodeRow, Vec<Bytes>)],
    ) -> Result<Bytes, DecodeError> {
        let columns = 0..self.layer_len(pack_len, 0);
        Ok(self.decode_columns(pack_len, columns, shares)?.slice(..pack_len))
    }

    /// For each layer, the range of it that is needed to decode these columns of layer 0.
    ///
    /// A stand-in must supply the same range of each lower layer as the servers do. A stand-in's
    /// bytes are spread over the columns of the layer that codes it, so the ranges widen towards
    /// the top.
    ///
    /// # Panics If `columns` is empty, or ends beyond layer 0.
    pub fn columns_by_layer(&self, pack_len: usize, columns: Range<usize>) -> Vec<Range<usize>> {
        let spans: Vec<_> = self.spans(pack_len).collect();
        assert!(!columns.is_empty() && columns.end <= spans[0].len(), "the columns are in layer 0");
        let mut by_layer = vec![columns];
        for len in spans[1..].iter().map(Range::len) {
            let needed = by_layer.iter().zip(&spans).map(|(columns, span)| {
                let start = (span.start + columns.start) % len;
                let end = start + columns.len();
                if end <= len { start..end } else { 0..len }
            });
            let hull = needed.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
            by_layer.push(hull.expect("layer 0 is below every other"));
        }
        by_layer
    }

    /// The same `columns` of all K plain fragments, end to end. Each share has only the ranges of its
    /// layers that [`columns_by_layer`](Self::columns_by_layer) names. It fails as
    /// [`decode`](Self::decode) does.
    ///
    /// # Panics
    /// If `columns` is empty, or ends beyond layer 0, in a pack that is not empty.
    pub fn decode_columns(
        &self,
        pack_len: usize,
        columns: Range<usize>,
        shares: &[(CodeRow, Vec<Bytes>)],
    ) -> Result<Bytes, DecodeError> {
        if pack_len == 0 {
            return Err(DecodeError::EmptyPack);
        }
        let columns = self.columns_by_layer(pack_len, columns);
        let level = self.check_shares(&columns, shares)?;
        self.decode_from(level, pack_len, &columns, shares, |_, _| ())
    }

    /// Decodes checked shares from this level down. `sift` gets each layer's threshold and pieces, and
    /// may remove some of those.
    pub(crate) fn decode_from(
        &self,
        level: Level,
        pack_len: usize,
        columns: &[Range<usize>],
        shares: &[(CodeRow, Vec<Bytes>)],
        mut sift: impl FnMut(usize, &mut Vec<Piece>),
    ) -> Result<Bytes, DecodeError> {
        let level = usize::from(level);
        let spans: Vec<_> = self.spans(pack_len).collect();
        // For each stand-in decoded so far: the layer that codes it, and its decoded columns.
        let mut stand_ins: Vec<(usize, Bytes)> = Vec::with_capacity(level + 1);
        for layer in (0..=level).rev() {
            let start = spans[layer].start + columns[layer].start;
            let worked_out = stand_ins.iter().map(|(above, decoded)| {
                let len = spans[*above].len();
                let kept = &columns[*above];
                let at = start / len * kept.len() + start % len - kept.start;
                (self.stand_in_row(*above), &decoded[at..at + columns[layer].len()])
            });
            let decoded = self.decode_layer(layer, shares, worked_out, &mut sift)?;
            stand_ins.push((layer, decoded));
        }
        Ok(stand_ins.pop().expect("layer 0 is decoded last").1)
    }

    /// Decodes the message that `layer` codes, from the servers that hold that layer and the
    /// stand-ins that are decoded already.
    fn decode_layer<'a>(
        &self,
        layer: usize,
        shares: &'a [(CodeRow, Vec<Bytes>)],
        worked_out: impl Iterator<Item = Piece<'a>>,
        sift: impl FnOnce(usize, &mut Vec<Piece>),
    ) -> Result<Bytes, DecodeError> {
        let held = shares.iter().filter_map(|(row, layers)| Some((row.0, &layers.get(layer)?[..])));
        let mut known: Vec<Piece> = held.chain(worked_out).collect();
        // Plain pieces sort first, and each of them is one fewer to compute.
        known.sort_unstable_by_key(|piece| piece.0);
        let threshold = self.layers[layer].threshold();
        if known.len() > threshold {
            sift(threshold, &mut known);
        }
        Ok(match known.get(..threshold).ok_or(DecodeError::TooFew)? {
            [(_, whole)] => Bytes::copy_from_slice(whole),
            chosen => reed_solomon::decode(chosen),
        })
    }

    /// Some rows of [`encode`](Self::encode), with the pieces that they can be
    /// [compared](Self::compare) with.
    ///
    /// # Panics
    /// If `pack` is empty, `level` is beyond F, or there are no such rows.
    pub fn encode_rows(&self, pack: &Bytes, rows: Range<usize>, level: Level) -> Coded {
        assert!(rows.end <= self.shape.servers(), "{:?} has no row {}", self.shape, rows.end - 1);
        assert!(!pack.is_empty(), "a pack is never empty");
        assert!(level <= self.shape.faults(), "{:?} has no level {level}", self.shape);
        let level = usize::from(level);
        let spans: Vec<_> = self.spans(pack.len()).take(level + 1).collect();
        // A stand-in's share is made with its padding, so that plain pieces can be slices of it.
        let mut stand_ins: Vec<_> = (1..=level)
            .map(|layer| vec![0; self.layers[layer].threshold() * spans[layer].len()])
            .collect();
        let mut shares: Vec<_> = rows.clone().map(|_| Vec::with_capacity(level + 1)).collect();
        let mut plain = Vec::with_capacity(level + 1);
        for (layer, span) in spans.iter().enumerate() {
            let message = if layer == 0 { pack.clone() } else { stand_ins.remove(0).into() };
            let above = stand_ins.iter_mut().map(|share| &mut share[span.clone()]).collect();
            plain.push(self.layers[layer].split(&message));
            let pieces = self.encode_layer(layer, &plain[layer], rows.clone(), above);
            for (share, piece) in shares.iter_mut().zip(pieces) {
                share.push(piece);
            }
        }
        Coded { shares, plain }
    }

    /// Codes `plain` as `layer`. Returns the pieces of `rows`, and writes those of the stand-ins
    /// `above` it in place.
    fn encode_layer(
        &self,
        layer: usize,
        plain: &[Bytes],
        rows: Range<usize>,
        above: Vec<&mut [u8]>,
    ) -> Vec<Bytes> {
        let code = &self.layers[layer];
        if code.threshold() == 1 {
            return vec![plain[0].clone(); rows.len()];
        }
        let piece_len = plain[0].len();
        let parity_rows = rows.start.max(plain.len())..rows.end;
        let stand_in_rows = (self.stand_in_row(layer + 1)..).take(above.len());

        let mut parity = vec![0; parity_rows.len() * piece_len];
        let mut outputs: Vec<_> = parity.chunks_exact_mut(piece_len).chain(above).collect();
        code.parity(plain, parity_rows.chain(stand_in_rows), &mut outputs);

        let parity = Bytes::from(parity);
        let parity = parity.chunks_exact(piece_len).map(|piece| parity.slice_ref(piece));
        plain.iter().take(rows.end).skip(rows.start).cloned().chain(parity).collect()
    }

    /// Where each layer lies in a share whose layers are put end to end.
    pub(crate) fn spans(&self, pack_len: usize) -> impl Iterator<Item = Range<usize>> {
        // The length may come from a peer. Capping it keeps the sums from overflowing, and no real
        // share matches the capped length.
        let mut message_len = pack_len.min(usize::MAX / 4);
        let mut end = 0;
        self.layers.iter().map(move |code| {
            let start = end;
            end += message_len.div_ceil(code.threshold());
            message_len = end;
            start..end
        })
    }

    /// The row of the stand-in that `layer` codes.
    pub(crate) fn stand_in_row(&self, layer: usize) -> usize {
        self.shape.servers() + layer - 1
    }
}
