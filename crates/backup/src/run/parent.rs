//! Choosing the head that a run builds on.

use std::sync::Arc;

use anyhow::Result;
use shardwright_api::{Ancestry, Point};
use tracing::warn;

use super::Runner;
use crate::format::{HeadName, Manifest};
use crate::snapshot;
use crate::store::sound;

/// A head that the cluster's history includes.
pub struct Parent {
    pub name: HeadName,
    pub manifest: Arc<Manifest>,
    /// Whether the history passed through it, rather than having it restored.
    pub is_own: bool,
}

/// Where a run begins.
pub struct Start {
    pub ancestry: Ancestry,
    /// The last head of the branch that the cluster continues.
    pub tip: Option<HeadName>,
    /// That head, unless it is damaged, or has overtaken a full run.
    pub parent: Option<Parent>,
}

impl Runner {
    pub(super) async fn find_start(&mut self) -> Result<Start> {
        if self.catalog.newest().is_none() {
            self.check_stores().await?;
        }
        self.catalog.refresh().await?;
        let ancestry = snapshot::ancestry(&self.source).await?;
        'tips: for tip in self.catalog.tips().into_iter().rev() {
            let branch = Vec::from_iter(self.catalog.heads().filter(|it| it.branch == tip.branch));
            let mut parent = None;
            for name in branch.into_iter().rev() {
                match sound(self.as_parent(name, &ancestry).await)? {
                    Ok(Some(found)) => {
                        parent = Some(self.or_last_full(found, &ancestry).await?);
                        break;
                    }
                    Ok(None) => continue 'tips,
                    Err(damage) if self.points_like(name, &ancestry).await?.is_empty() => {
                        warn!("{damage}, so branch {} cannot be continued", name.branch);
                        continue 'tips;
                    }
                    Err(damage) => warn!("{damage}, so no head builds on it"),
                }
            }
            if let Some(Parent { name, manifest, .. }) = &parent
                && !self.catalog.receipts.contains(name)
                && !self.confirm(*name, manifest).await?
            {
                self.options.is_full = true;
            }
            return Ok(Start { ancestry, tip: Some(tip), parent });
        }
        Ok(Start { ancestry, tip: None, parent: None })
    }

    async fn as_parent(&mut self, name: HeadName, ancestry: &Ancestry) -> Result<Option<Parent>> {
        let manifest = self.catalog.manifest(name).await?;
        let is_own = ancestry.landmarks.contains(&manifest.point)
            || self.points_like(name, ancestry).await?.contains(&manifest.point);
        let is_included = is_own || ancestry.restored == Some(manifest.point);
        Ok(is_included.then_some(Parent { name, manifest, is_own }))
    }

    /// The points of the cluster's history that fit a head's name.
    async fn points_like(&self, name: HeadName, ancestry: &Ancestry) -> Result<Vec<Point>> {
        let mut points = snapshot::points(&self.source, name.serial..name.serial + 1).await?;
        points.extend(&ancestry.landmarks);
        points.retain(|it| (it.serial, it.position) == (name.serial, name.position));
        Ok(points)
    }

    /// The heads that have overtaken a full run still use the copies that it has replaced.
    async fn or_last_full(&mut self, found: Parent, ancestry: &Ancestry) -> Result<Parent> {
        let own = self.catalog.full_under(found.name, &found.manifest);
        let last = self.catalog.last_full(found.name.branch).filter(|&it| Some(it) > own);
        let Some(last) = last else { return Ok(found) };
        Ok(sound(self.as_parent(last, ancestry).await)?.ok().flatten().unwrap_or(found))
    }
}
