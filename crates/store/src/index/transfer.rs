//! Copying the tables of one server's checkpoint into another server's index.
//!
//! A table's bytes are copied as they are, apart from the header, which names its new owner. The
//! list of tables carries the checksum of each one's contents, and every pointer below that carries
//! another, so a copy is verified exactly as the original would be.
//!
//! ```text
//! copied table = header | the original's block groups and contents | receipt
//! ```
//!
//! The receipt is a frame that names the server and the table that this is a copy of. It is written
//! only after the copy has been verified and synced. So a file that no manifest names, and that
//! ends in a receipt, is worth keeping after a crash, and no other record of the transfer is
//! needed. Installing the snapshot truncates the receipts away.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::{
    self, Exported, IncomingTable, IndexError, RowCheck, Staged, TableInfo, View,
};
use shardwright_env::File;

use super::builder::RunBuilder;
use super::files::{Numbered, table_path};
use super::run::Run;
use super::shared::{Shared, State};
use super::table::{Pointer, Table, TableRef};
use super::table_dir::TableDir;
use super::tree::Tree;
use super::view::LsmView;
use crate::frame::{self, Place};
use crate::{Result, StoreError};

const HEADER_BYTES: u64 = frame::HEADER_BYTES as u64;
const RECEIPT_KIND: u8 = b'C';
/// A receipt's body is padded to this length, so that it can be found from the end of its file.
const RECEIPT_BODY_BYTES: usize = 48;
/// What the copy of a table takes beyond its listed size until it is installed: a header and a receipt.
pub const COPY_OVERHEAD_BYTES: u64 = 2 * HEADER_BYTES + RECEIPT_BODY_BYTES as u64;

/// A checkpoint whose tables stay readable, whatever compaction does meanwhile.
pub struct Export {
    shared: Arc<Shared>,
    tree: Arc<Tree>,
    /// The tables, oldest run first. Old tables are the least likely to be replaced during the
    /// transfer.
    tables: Vec<Arc<Table>>,
    list: Vec<TableInfo>,
}

impl Export {
    pub fn new(shared: &Arc<Shared>) -> Result<Export> {
        let tree = shared.basis()?.tree;
        let mut tables = Vec::new();
        let mut list = Vec::new();
        for (run, number) in tree.runs().rev().zip(0..) {
            tables.extend(run.iter().cloned());
            list.extend(run.iter().map(|table| listed(table.table_ref, number)));
        }
        Ok(Export { shared: shared.clone(), tree, tables, list })
    }
}

impl Exported for Export {
    fn view(&self) -> Arc<dyn View> {
        view_of(self.tree.clone())
    }

    fn tables(&self) -> &[TableInfo] {
        &self.list
    }

    fn read(&self, table: usize, offset: u64, len: usize) -> index::Result<Vec<u8>> {
        Ok(self.tables[table].read_unchecked(HEADER_BYTES + offset, len)?)
    }

    fn replaced_bytes(&self) -> u64 {
        let live = self.shared.state.lock().tree.clone();
        self.tree.without(&live).iter().map(|table| table.file_bytes()).sum()
    }
}

fn listed(TableRef { id, contents }: TableRef, run: u32) -> TableInfo {
    let bytes = contents.offset + u64::from(contents.len) - HEADER_BYTES;
    TableInfo { run, id, bytes, contents_bytes: contents.len, sum: contents.sum }
}

/// The label of a copy of `table` that has this id.
fn table_ref(table: &TableInfo, id: u64) -> TableRef {
    let offset = HEADER_BYTES + table.bytes - u64::from(table.contents_bytes);
    TableRef { id, contents: Pointer { offset, len: table.contents_bytes, sum: table.sum } }
}

fn view_of(tree: Arc<Tree>) -> Arc<dyn View> {
    Arc::new(LsmView { active: Arc::default(), version: 0, sealed: Vec::new(), tree })
}

/// The server and the table that a copy was made from. The run is set to 0, since a table may move
/// to another level without being rewritten.
type Original = (ServerId, TableInfo);

fn original(source: ServerId, table: &TableInfo) -> Original {
    (source, TableInfo { run: 0, ..*table })
}

/// The durable copies that no manifest names yet.
#[derive(Default)]
pub struct Copies(Mutex<BTreeMap<Original, Arc<Table>>>);

impl Copies {
    /// Takes from `orphans` the files that are finished copies, so that a transfer can resume after
    /// a crash.
    pub fn recover(&self, table_dir: &TableDir, orphans: &Mutex<Vec<Numbered>>) {
        orphans.lock().retain(|file| {
            let Some((original, table)) = reopen(table_dir, file.id) else { return true };
            self.0.lock().entry(original).or_insert(table).id() != file.id
        });
    }

    pub fn discard(&self, table_dir: &TableDir) {
        let copies = mem::take(&mut *self.0.lock());
        remove(table_dir, copies.into_values());
    }
}

fn remove(table_dir: &TableDir, copies: impl Iterator<Item = Arc<Table>>) {
    table_dir.remove(&copies.map(|table| table.id()).collect::<Vec<_>>());
}

fn receipt_place(table_dir: &TableDir, id: u64, offset: u64) -> Place {
    Place { owner: table_dir.directory.owner, file: id, offset }
}

/// Truncates a copy's receipt, because an installed index must fit wherever its original did. If
/// that fails, the receipt only wastes a few bytes.
fn cut_receipt(table_dir: &TableDir, table: &Table) {
    if let Ok(file) = table_dir.directory.open_table(table.id()) {
        let _ = file.truncate(table.file_bytes());
    }
}

/// Opens a finished copy. One that cannot be read, for any reason, is simply fetched again.
fn reopen(table_dir: &TableDir, id: u64) -> Option<(Original, Arc<Table>)> {
    let file = table_dir.directory.open_table(id).ok()?;
    let len = file.size().ok()?;
    let offset = len.checked_sub(HEADER_BYTES + RECEIPT_BODY_BYTES as u64)?;
    let receipt = frame::read(&*file, &table_path(id), len, receipt_place(table_dir, id, offset));
    let receipt = receipt.ok()?.filter(|frame| frame.kind == RECEIPT_KIND)?;
    let original: Original = postcard::from_bytes(&receipt.body).ok()?;
    Some((original, table_dir.open(table_ref(&original.1, id)).ok()?))
}

/// A snapshot being received. It may follow several of the source's checkpoints before one is
/// installed.
pub struct Replacement {
    shared: Arc<Shared>,
    /// Where its copies go when it is dropped, so that the next attempt finds them.
    saved: Arc<Copies>,
    copies: Arc<Copies>,
    plan: Mutex<Option<(ServerId, Vec<TableInfo>)>>,
}

impl Replacement {
    pub fn new(shared: &Arc<Shared>, saved: &Arc<Copies>) -> Replacement {
        let copies = Arc::new(Copies(Mutex::new(mem::take(&mut *saved.0.lock()))));
        Replacement { shared: shared.clone(), saved: saved.clone(), copies, plan: Mutex::default() }
    }

    /// The planned checkpoint's runs, from the bottom up.
    fn runs(&self) -> index::Result<Vec<Run>> {
        let invalid = |why: &str| IndexError::Invalid(why.into());
        let plan = self.plan.lock();
        let copies = self.copies.0.lock();
        let (source, list) = plan.as_ref().ok_or_else(|| invalid("no copy was planned"))?;
        let mut runs = Vec::new();
        for tables in list.chunk_by(|a, b| a.run == b.run) {
            let run = tables.iter().map(|table| copies.get(&original(*source, table)).cloned());
            let run: Vec<_> =
                run.collect::<Option<_>>().ok_or_else(|| invalid("a table was not copied"))?;
            if !run.is_sorted_by(|a, b| a.last_key() < b.first_key()) {
                return Err(invalid("the tables of a run overlap"));
            }
            runs.resize_with(tables[0].run as usize, Run::default);
            runs.push(Run::new(run));
        }
        Ok(runs)
    }
}

impl Staged for Replacement {
    fn held(&self) -> Option<(ServerId, u64)> {
        let copies = self.copies.0.lock();
        let &(source, _) = copies.keys().next()?;
        Some((source, copies.keys().map(|(_, table)| table.bytes).sum()))
    }

    fn plan(&self, source: ServerId, tables: &[TableInfo]) -> Vec<usize> {
        *self.plan.lock() = Some((source, tables.to_vec()));
        let wanted: BTreeSet<_> = tables.iter().map(|table| original(source, table)).collect();
        let mut copies = self.copies.0.lock();
        let outdated: Vec<_> = copies.extract_if(.., |copy, _| !wanted.contains(copy)).collect();
        let lacks = |&at: &usize| !copies.contains_key(&original(source, &tables[at]));
        let missing = (0..tables.len()).filter(lacks).collect();
        drop(copies);
        remove(&self.shared.table_dir, outdated.into_iter().map(|(_, table)| table));
        missing
    }

    fn receive(
        &self,
        source: ServerId,
        table: &TableInfo,
    ) -> index::Result<Box<dyn IncomingTable>> {
        let table_dir = self.shared.table_dir.clone();
        let id = table_dir.new_id();
        let file = table_dir.directory.create_table(id)?;
        let header = table_dir.directory.table_header(id);
        let original = original(source, table);
        let copies = self.copies.clone();
        let mut copy = TableCopy { table_dir, copies, original, id, file, len: 0, is_kept: false };
        copy.append(&header)?;
        Ok(Box::new(copy))
    }

    fn view(&self) -> index::Result<Arc<dyn View>> {
        let mut tree = Tree::default();
        tree.replace(self.runs()?);
        Ok(view_of(Arc::new(tree)))
    }

    fn install(&self) -> index::Result<()> {
        let runs = self.runs()?;
        let table_dir = &self.shared.table_dir;
        if let Err(error) = self.shared.check_files() {
            // Unless that was an I/O error, another directory has been mounted here, and our copies
            // must not stay in it.
            if !matches!(error, StoreError::Failed(_) | StoreError::Unreadable(_)) {
                self.copies.discard(table_dir);
            }
            return Err(error.into());
        }
        // A killed process may have left the name of its last copy in place but not yet durable.
        table_dir.directory.sync_names()?;
        // Check that every table is there, in case `index/` was remounted during the transfer.
        for table in runs.iter().flat_map(|run| run.iter()) {
            table_dir.directory.open_table(table.id())?;
        }
        let tables: Vec<_> = runs.iter().flat_map(|run| run.iter()).cloned().collect();
        let replace = |tree: &mut Tree, _| tree.replace(runs);
        let outcome =
            self.shared.commit(None, &mut RunBuilder::new(table_dir), replace, State::begin_epoch);
        if outcome != Err(StoreError::Full) {
            // Even after a failure the manifest on disk may name the copies, so they must never be
            // discarded.
            self.copies.0.lock().clear();
        }
        outcome?;
        tables.iter().for_each(|table| cut_receipt(table_dir, table));
        Ok(())
    }
}

impl Drop for Replacement {
    fn drop(&mut self) {
        let mut copies = mem::take(&mut *self.copies.0.lock());
        self.saved.0.lock().append(&mut copies);
    }
}

/// A table that is arriving. Dropping it removes its file, unless it was finished.
struct TableCopy {
    table_dir: TableDir,
    copies: Arc<Copies>,
    original: Original,
    id: u64,
    file: Arc<dyn File>,
    len: u64,
    is_kept: bool,
}

impl TableCopy {
    fn sync(&self) -> Result<()> {
        self.file.sync().map_err(|error| StoreError::sync(&table_path(self.id), error))
    }
}

impl IncomingTable for TableCopy {
    fn append(&mut self, bytes: &[u8]) -> index::Result<()> {
        let written = self.file.write_at(self.len, &[bytes]);
        written.map_err(|error| StoreError::io(&table_path(self.id), error))?;
        self.len += bytes.len() as u64;
        Ok(())
    }

    fn finish(mut self: Box<Self>, is_sound: RowCheck) -> index::Result<()> {
        assert_eq!(self.len, HEADER_BYTES + self.original.1.bytes, "a table is copied whole");
        let table = self.table_dir.open(table_ref(&self.original.1, self.id))?;
        if !table.verify(is_sound)? {
            return Err(IndexError::Invalid("a row is malformed".into()));
        }
        self.sync()?;
        let mut body = [0; RECEIPT_BODY_BYTES];
        postcard::to_slice(&self.original, &mut body).expect("a receipt fits");
        let place = receipt_place(&self.table_dir, self.id, self.len);
        self.append(&frame::encode(place, RECEIPT_KIND, &body))?;
        self.sync()?;
        self.table_dir.directory.sync_names()?;
        self.is_kept = true;
        let twin = self.copies.0.lock().insert(self.original, table);
        remove(&self.table_dir, twin.into_iter());
        Ok(())
    }
}

impl Drop for TableCopy {
    fn drop(&mut self) {
        if !self.is_kept {
            self.table_dir.remove(&[self.id]);
        }
    }
}
