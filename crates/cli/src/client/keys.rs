//! `shardwright key` and `shardwright token`. They differ in how a new one is described and printed,
//! and only a key can be imported.

use std::io::{self, IsTerminal, Write};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum};
use shardwright_client::{
    Client, Confirmation, CredentialKind, Grant, IssuedCredential, ListedCredential, NewCredential,
    Right, Secret, WriteClass,
};

use super::connect::{Connect, Connected, write_failed};
use super::streams;
use crate::terminal::{printable, printable_lines};
use crate::units;

pub type Key = Connected<KeyAction>;

pub type Token = Connected<Action<NewToken>>;

#[derive(Subcommand)]
pub enum KeyAction {
    #[command(flatten)]
    Common(Action<NewKey>),
    /// Add a key that clients already use with another store. Its secret is read from standard input.
    Import {
        /// Its access key id.
        id: String,
        #[command(flatten)]
        key: NewKey,
    },
}

#[derive(Subcommand)]
pub enum Action<New: Args> {
    /// Create one, and print its secret. The secret is never shown again.
    Create(New),
    /// List them, without their secrets.
    List {
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// After `cluster recover`: put suspended keys, tokens and buckets back in force. With no
    /// arguments, list them. Revoke first whatever was revoked shortly before the recovery.
    Confirm {
        /// The ids of keys and tokens.
        ids: Vec<String>,
        /// Put this bucket's public access and lifecycle rules back in force. May be repeated.
        #[arg(long)]
        bucket: Vec<String>,
        /// All keys, tokens and buckets that are still suspended.
        #[arg(long, conflicts_with_all = ["ids", "bucket"])]
        all: bool,
    },
    /// Revoke one. Within five seconds, no server accepts it for any data.
    Revoke {
        /// Its id, as `list` shows it.
        id: String,
    },
}

#[derive(Args)]
pub struct NewKey {
    /// What it may do. Each right includes those before it.
    #[arg(long)]
    right: RightName,
    /// Only in this bucket. May be repeated. The name `shardwright` stands for the log's appended
    /// values [default: all buckets]
    #[arg(long)]
    bucket: Vec<String>,
    /// The class of all its writes [default: parts, large copies and values over 16 MiB are bulk,
    /// and the rest are live]
    #[arg(long)]
    class: Option<ClassName>,
    /// A description, for listings.
    #[arg(long, default_value = "", hide_default_value = true)]
    label: String,
}

#[derive(Args)]
pub struct NewToken {
    /// What it may do.
    #[arg(long, default_value = "write")]
    right: TokenRight,
    /// Only in this bucket. Leave it out with --right watch.
    #[arg(long, requires = "prefix")]
    bucket: Option<String>,
    /// Only on keys that start with this, such as live/.
    #[arg(long, requires = "bucket")]
    prefix: Option<String>,
    /// It stops working after this long, such as 90s, 30m, 12h or 7d [default: it works until revoked]
    #[arg(long, value_name = "TIME", value_parser = units::parse_seconds)]
    expires_in: Option<u32>,
    /// The class of all its writes [default: parts, large copies and values over 16 MiB are bulk,
    /// and the rest are live]
    #[arg(long)]
    class: Option<ClassName>,
    /// A description, for listings.
    #[arg(long, default_value = "", hide_default_value = true)]
    label: String,
}

#[derive(Clone, Copy, ValueEnum)]
enum RightName {
    /// See status and metrics, but no data.
    Watch,
    /// Get and list.
    Read,
    /// Put and append, but never delete, nor overwrite a value that its bucket would not keep.
    Put,
    /// Put, delete and append.
    Write,
    /// Create, configure and delete buckets, and manage their tokens. Over all buckets, also manage keys and the cluster.
    Admin,
}

impl From<RightName> for Right {
    fn from(name: RightName) -> Right {
        match name {
            RightName::Watch => Right::Watch,
            RightName::Read => Right::Read,
            RightName::Put => Right::Put,
            RightName::Write => Right::Write,
            RightName::Admin => Right::Admin,
        }
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum TokenRight {
    /// See status and metrics, but no data.
    Watch,
    /// Get the keys under its prefix.
    Read,
    /// Get, put and delete the keys under its prefix.
    Write,
}

impl From<TokenRight> for Right {
    fn from(name: TokenRight) -> Right {
        match name {
            TokenRight::Watch => Right::Watch,
            TokenRight::Read => Right::Read,
            TokenRight::Write => Right::Write,
        }
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum ClassName {
    /// Somebody waits for each write, as for an encoder's. They go first.
    Live,
    /// Only throughput matters, as for an import. They yield to live writes.
    Bulk,
}

impl From<ClassName> for WriteClass {
    fn from(name: ClassName) -> WriteClass {
        match name {
            ClassName::Live => WriteClass::Live,
            ClassName::Bulk => WriteClass::Bulk,
        }
    }
}

impl From<NewKey> for NewCredential {
    fn from(NewKey { right, bucket, class, label }: NewKey) -> NewCredential {
        let buckets = (!bucket.is_empty()).then(|| bucket.into_iter().collect());
        let grant = Grant { right: right.into(), buckets, prefix: None };
        let class = class.map(Into::into);
        NewCredential { label, class, ..NewCredential::new(CredentialKind::Key, grant) }
    }
}

impl From<NewToken> for NewCredential {
    fn from(
        NewToken { right, bucket, prefix, expires_in, class, label }: NewToken,
    ) -> NewCredential {
        let grant = Grant { right: right.into(), buckets: bucket.map(|one| [one].into()), prefix };
        let class = class.map(Into::into);
        let wanted = NewCredential::new(CredentialKind::Token, grant);
        NewCredential { label, class, expires_in_s: expires_in, ..wanted }
    }
}

impl Key {
    pub async fn run(self) -> Result<()> {
        match self.action {
            KeyAction::Common(action) => action.run(&self.connect, CredentialKind::Key).await,
            KeyAction::Import { id, key } => import(&self.connect, id, key).await,
        }
    }
}

impl Token {
    pub async fn run(self) -> Result<()> {
        self.action.run(&self.connect, CredentialKind::Token).await
    }
}

/// The secret is not an argument, because other users of a machine can see those.
async fn import(connect: &Connect, id: String, key: NewKey) -> Result<()> {
    let client = connect.client()?;
    if io::stdin().is_terminal() {
        eprint!("The secret key of {id}: ");
    }
    let secret = Secret(io::stdin().lines().next().transpose()?.unwrap_or_default());
    let wanted = NewCredential { import: Some(IssuedCredential { id, secret }), ..key.into() };
    let made = client.create_credential(&wanted).await.map_err(write_failed)?;
    Ok(writeln!(io::stdout(), "imported {}", made.id)?)
}

impl<New: Args + Into<NewCredential>> Action<New> {
    /// Standard output gets only what a script would want: a token, or a key's two variables.
    async fn run(self, connect: &Connect, kind: CredentialKind) -> Result<()> {
        let client = connect.client()?;
        let mut out = io::stdout();
        match self {
            Action::Create(new) => {
                let made = client.create_credential(&new.into()).await.map_err(write_failed)?;
                let (id, secret) = (made.id, made.secret.0);
                let text = match kind {
                    CredentialKind::Key => {
                        format!("AWS_ACCESS_KEY_ID={id}\nAWS_SECRET_ACCESS_KEY={secret}\n")
                    }
                    CredentialKind::Token => secret + "\n",
                };
                streams::print_whole(text.as_bytes())
                    .with_context(|| format!("{id} was created, but its secret is lost"))?;
                eprintln!("Its id is {id}. The secret will not be shown again.");
            }
            Action::List { json } => {
                let mut all = match kind {
                    CredentialKind::Key => client.credentials_page(None).await?,
                    CredentialKind::Token => client.credentials().await?,
                };
                all.retain(|one| one.kind == kind);
                match json {
                    true => {
                        writeln!(out, "{}", printable_lines(&serde_json::to_string_pretty(&all)?))?
                    }
                    false => all.iter().try_for_each(|one| writeln!(out, "{}", line(one)))?,
                }
            }
            Action::Confirm { ids, bucket, all } => {
                let confirmation = Confirmation { ids, buckets: bucket, all };
                match confirmation == Confirmation::default() {
                    true => list_suspended(&client).await?,
                    false => client.confirm(&confirmation).await.map_err(write_failed)?,
                }
            }
            Action::Revoke { id } => {
                let is_in_file = connect.cluster_file().is_ok_and(|file| file.access_key == id);
                client.revoke_credential(&id).await.map_err(write_failed)?;
                if let Some(path) = connect.cluster_file_path().filter(|_| is_in_file) {
                    eprintln!("That was the key in {}. Put another one there.", path.display());
                }
            }
        }
        Ok(())
    }
}

async fn list_suspended(client: &Client) -> Result<()> {
    let credentials = client.credentials().await?;
    let describe = |name| format!("bucket {name}: its public access or lifecycle rules");
    let buckets = client.suspended_buckets().await?.into_iter().map(describe);
    let lines: Vec<_> =
        credentials.iter().filter(|it| it.suspended).map(line).chain(buckets).collect();
    if lines.is_empty() {
        eprintln!("Nothing is suspended.");
    }
    Ok(lines.iter().try_for_each(|line| writeln!(io::stdout(), "{line}"))?)
}

fn line(listed: &ListedCredential) -> String {
    let ListedCredential { id, label, issuer, grant, class, expires_ms, .. } = listed;
    let right = format!("{:?}", grant.right).to_lowercase();
    let place = |bucket: &String| match &grant.prefix {
        Some(prefix) => format!("{bucket}/{prefix}*"),
        None => bucket.clone(),
    };
    let places = grant.buckets.as_ref().map(|all| Vec::from_iter(all.iter().map(place)).join(","));
    let places = places.as_deref().map_or("*", |it| if it.is_empty() { "(deleted)" } else { it });
    let mut issuer =
        issuer.as_ref().map(|issuer| format!("issued by {issuer}")).unwrap_or_default();
    if !listed.restored_by.is_empty() {
        issuer += &format!(", restored by {}", listed.restored_by.join(" and "));
    }
    let class = class.map_or("", WriteClass::name);
    let expiry = expires_ms.map(describe_expiry).unwrap_or_default();
    let suspended = if listed.suspended { "suspended  " } else { "" };
    let line = format!(
        "{id:<20}  {right:<5}  {places:<24}  {class:<4}  {issuer:<30}  {suspended}{expiry}{label}"
    );
    printable(line.trim_end())
}

fn describe_expiry(expires_ms: u64) -> String {
    let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    match (expires_ms / 1000).saturating_sub(now_s) {
        0 => "expired  ".into(),
        left_s => format!("expires in {}  ", units::seconds(left_s)),
    }
}
