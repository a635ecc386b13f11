//! A map that is cheap to copy, and whose copies are cheap to compare.
//!
//! Its keys are spread over 256 *pages*, which its copies share. A change copies one page. Each page has
//! a digest, so two servers can tell which pages differ, whatever each has been through.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::{Arc, OnceLock};
use std::vec;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::checksummed::checksum;

/// 128 bits of the BLAKE3 hash of a page's encoding.
pub type PageDigest = [u8; 16];

/// A key of a [`PagedMap`].
pub trait PageKey: Ord {
    /// The number of its page. Pages are stored, so this must never change.
    fn page(&self) -> u8;
}

impl PageKey for str {
    fn page(&self) -> u8 {
        checksum(self.as_bytes()) as u8
    }
}

impl PageKey for String {
    fn page(&self) -> u8 {
        self.as_str().page()
    }
}

/// It behaves and is serialized like a [`BTreeMap`], but iterating in order takes a sort.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PagedMap<K, V> {
    /// None of these is empty.
    pages: BTreeMap<u8, Arc<Page<K, V>>>,
}

#[derive(Clone, Debug, Eq)]
struct Page<K, V> {
    entries: BTreeMap<K, V>,
    digest: OnceLock<PageDigest>,
}

impl<K: PartialEq, V: PartialEq> PartialEq for Page<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<K: Clone, V: Clone> Page<K, V> {
    fn new(entries: BTreeMap<K, V>) -> Arc<Self> {
        Arc::new(Page { entries, digest: OnceLock::new() })
    }

    fn edit(self: &mut Arc<Self>) -> &mut BTreeMap<K, V> {
        let page = Arc::make_mut(self);
        page.digest.take();
        &mut page.entries
    }
}

#[allow(missing_docs, reason = "as in `BTreeMap`")]
impl<K: PageKey + Clone, V: Clone> PagedMap<K, V> {
    pub fn get<Q: PageKey + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let pages = Some(&self.pages).filter(|pages| !pages.is_empty())?;
        pages.get(&key.page())?.entries.get(key)
    }

    pub fn contains_key<Q: PageKey + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.get(key).is_some()
    }

    pub fn get_mut<Q: PageKey + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.get(key)?;
        self.pages.get_mut(&key.page())?.edit().get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let page = self.pages.entry(key.page()).or_insert_with(|| Page::new(BTreeMap::new()));
        page.edit().insert(key, value)
    }

    /// Like `entry(key).or_default()`.
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let page = self.pages.entry(key.page()).or_insert_with(|| Page::new(BTreeMap::new()));
        page.edit().entry(key).or_default()
    }

    pub fn remove<Q: PageKey + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.get(key)?;
        let entries = self.pages.get_mut(&key.page())?.edit();
        let removed = entries.remove(key);
        if entries.is_empty() {
            self.pages.remove(&key.page());
        }
        removed
    }

    pub fn len(&self) -> usize {
        self.pages.values().map(|page| page.entries.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The entries page by page, which needs no sort.
    pub fn unsorted(&self) -> impl Iterator<Item = (&K, &V)> {
        self.pages.values().flat_map(|page| &page.entries)
    }

    pub fn iter(&self) -> vec::IntoIter<(&K, &V)> {
        let mut entries = Vec::from_iter(self.unsorted());
        entries.sort_by_key(|&(key, _)| key);
        entries.into_iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// The entries page by page, for changing. It copies every page.
    pub fn unsorted_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.pages.values_mut().flat_map(|page| page.edit())
    }

    /// The entries of the pages that it does not share with a copy. They include all that the copy lacks.
    pub fn unshared_with<'a>(&'a self, copy: &'a Self) -> impl Iterator<Item = (&'a K, &'a V)> {
        let pages = self.pages.iter().filter(|&(number, page)| {
            copy.pages.get(number).is_none_or(|theirs| !Arc::ptr_eq(page, theirs))
        });
        pages.flat_map(|(_, page)| &page.entries)
    }
}

/// A [`PagedMap`] of any type, as it is stored and sent.
pub trait Pages {
    /// The number and digest of each page that is not empty.
    fn digests(&self) -> Vec<(u8, PageDigest)>;

    /// A page's encoding, unless it is empty.
    fn page(&self, number: u8) -> Option<Vec<u8>>;

    /// Replaces a page. Returns `false`, and changes nothing, if that is no page with this number.
    fn set_page(&mut self, number: u8, page: Option<&[u8]>) -> bool;

    /// Empties every page.
    fn clear(&mut self);
}

impl<K, V> Pages for PagedMap<K, V>
where
    K: PageKey + Clone + Serialize + for<'a> Deserialize<'a>,
    V: Clone + Serialize + for<'a> Deserialize<'a>,
{
    fn digests(&self) -> Vec<(u8, PageDigest)> {
        let digest = |number| {
            let hash = blake3::hash(&self.page(number).unwrap_or_default());
            *hash.as_bytes().first_chunk().expect("it has 32 bytes")
        };
        let pages = self.pages.iter();
        pages.map(|(&number, page)| (number, *page.digest.get_or_init(|| digest(number)))).collect()
    }

    fn page(&self, number: u8) -> Option<Vec<u8>> {
        Some(postcard::to_stdvec(&self.pages.get(&number)?.entries).expect("a page serializes"))
    }

    fn set_page(&mut self, number: u8, page: Option<&[u8]>) -> bool {
        match page.map(postcard::take_from_bytes::<BTreeMap<K, V>>) {
            None => self.pages.remove(&number),
            Some(Ok((entries, [])))
                if !entries.is_empty() && entries.keys().all(|key| key.page() == number) =>
            {
                self.pages.insert(number, Page::new(entries))
            }
            Some(_) => return false,
        };
        true
    }

    fn clear(&mut self) {
        self.pages.clear();
    }
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        PagedMap { pages: BTreeMap::new() }
    }
}

impl<K: PageKey + Clone, V: Clone> FromIterator<(K, V)> for PagedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = PagedMap::default();
        entries.into_iter().for_each(|(key, value)| _ = map.insert(key, value));
        map
    }
}

impl<'a, K: PageKey + Clone, V: Clone> IntoIterator for &'a PagedMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<K: PageKey + Clone + Borrow<Q>, V: Clone, Q: PageKey + ?Sized> Index<&Q> for PagedMap<K, V> {
    type Output = V;

    fn index(&self, key: &Q) -> &V {
        self.get(key).expect("the map has that key")
    }
}

impl<K: PageKey + Clone + Serialize, V: Clone + Serialize> Serialize for PagedMap<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self)
    }
}

impl<'de, K, V> Deserialize<'de> for PagedMap<K, V>
where
    K: PageKey + Clone + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(BTreeMap::deserialize(from)?.into_iter().collect())
    }
}
