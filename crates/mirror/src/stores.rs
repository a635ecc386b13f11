//! Making sure that these are the same two stores as before, with the same history.
//!
//! Addresses prove nothing, since a new cluster may take an old one's. A cluster names itself and its
//! generation in every answer, so once it has been recognised here, its clients accept no other.
//! Another kind of store has no name, and is judged by its address and by [samples](crate::sample).

use std::fmt::Display;

use anyhow::{Context, Result, anyhow};
use shardwright_client::{Client, ClusterIdentity, Error, Mark};

use crate::destination::Destination;
use crate::history::Proof;
use crate::listing::Page;
use crate::state::{Known, Progress, Target, generation_of};
use crate::{Options, Store};

/// A reason to stop, and to change nothing until an operator has decided.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}. The mirror has stopped, since the copy may hold the only one of some object. If the \
     source lacks objects, first restore them from a backup or take them from the copy. To go on \
     with these two stores as they are, run it once with --start-over"
)]
pub struct Doubt(pub String);

/// The two stores. Each one's `config` names its cluster, if it is one.
pub struct Stores {
    pub source: Store,
    pub destination: Store,
}

impl Stores {
    /// Asks both who they are.
    pub async fn identify(options: &Options) -> Result<Stores> {
        let source = options.source.identified().await.context("asking the source who it is")?;
        let destination = options.destination.identified().await;
        let destination = destination.context("asking the destination who it is")?;
        // A key for only some buckets is shown the log without the others' lines, and no error.
        let status = source.client()?.status().await;
        status.context("asking for the source's status, which needs a key for all buckets")?;
        let Some(cluster) = source.config.cluster else {
            let why = "the source does not say which cluster it is. Upgrade it first";
            return Err(anyhow!(Error::Invalid(why.into())));
        };
        if destination.config.cluster.is_some_and(|other| other.id == cluster.id) {
            options.check_within_one_store()?;
        }
        Ok(Stores { source, destination })
    }

    pub fn source_cluster(&self) -> ClusterIdentity {
        self.source.config.cluster.expect("`identify` has checked that")
    }

    /// Fails with a [`Doubt`] unless this is the source that the progress is of. Returns the mark, if
    /// the source has vouched for it.
    pub async fn check_source(
        &self,
        mark: Option<Mark>,
        known: &Known,
        progress: &Progress,
    ) -> Result<Option<Mark>> {
        let (cluster, Some(followed)) = (self.source_cluster(), progress.followed) else {
            return Ok(None);
        };
        if let Some(earlier) = known.source_cluster.filter(|&earlier| earlier != cluster) {
            return Err(other_source(earlier, Some(cluster)).into());
        }
        if generation_of(progress.complete.unwrap_or(followed)) < cluster.generation.into() {
            return Err(Doubt(RECOVERED.into()).into());
        }
        let proof = Proof::seek(&self.source.client()?, mark, known, progress).await?;
        // A copy of a cluster's disks has its id and its history, but not its addresses.
        if proof.has_line || proof.mark.is_some() && overlap(&known.source, &self.source.endpoints)
        {
            return Ok(proof.mark);
        }
        let why = match proof.mark {
            Some(_) => "it has other addresses now",
            None => "the progress is from an earlier version, or from too long ago",
        };
        Err(Doubt(format!(
            "the source may be another cluster than before, or an old copy of it: {why}, and its \
             log no longer has the line at position {followed}"
        ))
        .into())
    }

    /// For the copies that the mirror has not `begun`. It fails with a [`Doubt`] if one of them has
    /// objects that may be from before a recovery of the source, or before an earlier doubt.
    pub async fn check_beginning(
        &self,
        options: &Options,
        known: &Known,
        begun: &[&String],
    ) -> Result<()> {
        let is_recovered = self.source_cluster().generation > 0;
        if !is_recovered && known.left_in_doubt.is_empty() {
            return Ok(());
        }
        let buckets =
            self.source.client()?.buckets().await.context("listing the source's buckets")?;
        let destination = self.destination.client()?;
        let names = buckets.iter().filter_map(|bucket| options.copy_of(bucket));
        let is_doubted = |name: &&str| is_recovered || known.left_in_doubt.contains(*name);
        let why = if is_recovered { RECOVERED } else { "the mirror has started over without it" };
        for name in names.filter(is_doubted).filter(|name| begun.iter().all(|it| it != name)) {
            if !Page::read(&destination, name, "").await.context("listing the copy")?.is_empty() {
                return Err(
                    Doubt(format!("{name} is not empty in the destination, and {why}")).into()
                );
            }
        }
        Ok(())
    }

    /// Fails with a [`Doubt`] if the progress is of another destination.
    pub fn check_destination(&self, known: &Known) -> Result<(), Doubt> {
        let (earlier, now) = (&known.target.endpoints, &self.destination.endpoints);
        match known.destination_cluster {
            earlier @ Some(_) if earlier == self.destination.config.cluster => Ok(()),
            Some(earlier) => Err(other_destination(earlier, self.destination.config.cluster)),
            None if earlier.is_empty() || overlap(earlier, now) => Ok(()),
            None => {
                Err(Doubt(format!("the destination was at {earlier:?}, and is now at {now:?}")))
            }
        }
    }

    /// Fails if the bucket `name` is one and the same in both stores, although the destination names no
    /// cluster: a proxy may hide that, and may sign requests with another key. It is then shown by an
    /// upload. A destination may refuse that only if the source does not take its key.
    pub async fn check_apart(&self, options: &Options, name: &str) -> Result<()> {
        if self.destination.config.cluster.is_some() || options.copy_of(name).is_none() {
            return Ok(());
        }
        let copy = Destination::new(&self.destination, &Default::default())?;
        let lease = match copy.ask(|| copy.client.begin_lease(name)).await {
            Err(Error::Refused(_)) if !self.source_takes_key_for(name).await? => return Ok(()),
            lease => {
                lease.context("beginning an upload, to tell the destination from the source")?
            }
        };
        let in_source = self.source.client()?.leases(name).await;
        let _ = copy.ask(|| copy.client.end_lease(name, &lease)).await;
        match in_source {
            Err(error) if error.has_code("NoSuchBucket") => Ok(()),
            Ok(leases) if leases.contains(&lease) => Ok(options.check_within_one_store()?),
            listed => listed.map(drop).context("listing the source's uploads"),
        }
    }

    /// Whether the destination's key finds this bucket in the source.
    async fn source_takes_key_for(&self, name: &str) -> Result<bool> {
        let (mut suspect, key) = (self.source.clone(), self.destination.config.clone());
        (suspect.config.access_key, suspect.config.secret_key) = (key.access_key, key.secret_key);
        match suspect.client()?.has_bucket(name).await {
            Err(Error::Refused(_)) => Ok(false),
            found => found.context("asking the source whether it is the destination"),
        }
    }

    /// Notes these as the stores that later runs must find.
    pub fn note(&self, options: &Options, known: &mut Known) {
        let endpoints = self.destination.endpoints.clone();
        known.target = Target { endpoints, names: options.buckets.clone() };
        known.source = self.source.endpoints.clone();
        known.source_cluster = self.source.config.cluster;
        known.destination_cluster = self.destination.config.cluster;
    }

    /// Turns an answer from an unexpected store into a [`Doubt`], and leaves other errors alone.
    pub async fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        let Some(&Error::OtherCluster(found)) = error.downcast_ref() else { return error };
        let source = self.source_cluster();
        let ask = async { self.source.client()?.identity().await };
        let is_source = found.is_some_and(|found| found.id == source.id)
            || matches!(ask.await, Err(Error::OtherCluster(_)));
        match self.destination.config.cluster {
            Some(destination) if !is_source => other_destination(destination, found).into(),
            _ => other_source(source, found).into(),
        }
    }
}

impl Store {
    pub(crate) fn client(&self) -> Result<Client, Error> {
        Client::new(&self.endpoints, &self.config)
    }

    async fn identified(&self) -> Result<Store> {
        let mut store = self.clone();
        let asker = Destination::new(self, &Default::default())?;
        store.config.cluster = asker.ask(|| asker.client.identity()).await?;
        Ok(store)
    }
}

const RECOVERED: &str = "the source has been through `cluster recover`, and may have lost writes";

/// The doubt about a source whose log does not continue the one that was followed.
pub fn other_history(seen: impl Display) -> Doubt {
    Doubt(format!("the source is not the cluster that this copy was made from: {seen}"))
}

fn other_source(earlier: ClusterIdentity, now: Option<ClusterIdentity>) -> Doubt {
    match now {
        Some(now) if now.id == earlier.id && now.generation > earlier.generation => {
            Doubt(RECOVERED.into())
        }
        _ => other_history(change(earlier, now)),
    }
}

fn other_destination(earlier: ClusterIdentity, now: Option<ClusterIdentity>) -> Doubt {
    let change = change(earlier, now);
    Doubt(format!("the destination has been replaced or recovered: {change}"))
}

fn change(earlier: ClusterIdentity, now: Option<ClusterIdentity>) -> String {
    let now = now.map_or("a store that names no cluster".into(), |now| now.to_string());
    format!("it was cluster {earlier}, and is now {now}")
}

/// A store that gains or loses a server is still at the same addresses.
fn overlap(earlier: &[String], now: &[String]) -> bool {
    earlier.iter().any(|endpoint| now.contains(endpoint))
}
