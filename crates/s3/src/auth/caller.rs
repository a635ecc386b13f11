//! Authentication: whether a request comes with an access key, a token, or no credential.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use shardwright_api::{
    Author, Credential, Fence, Grant, Grantee, HeldKeyring, Keyring, Position, Present, Right,
    Secret, Service, WriteClass,
};

use super::expiry;
use super::form_policy::SignedPolicy;
use super::lasting::Listed;
use super::sigv4::{Claim, Signature, Verifier};
use super::temporary::{self, Temporary, Terms};
use super::token::{
    Token, {self},
};
use crate::body::form::{Fields, FilePart};
use crate::body::raw::RawBody;
use crate::reply::error::from_service;
use crate::request::Request;
use crate::request::head::SESSION_TOKEN;
use crate::request::id::called_off_began;

/// How often a long request checks that its credential has not been revoked.
pub const RECHECK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub enum Caller {
    /// The request has no credential.
    Anonymous,
    /// The request is signed with the founding key, which is in the configuration file.
    FoundingKey(Arc<Credential>),
    /// The request is signed with a key from the replicated keyring.
    Key(Arc<Credential>),
    /// The request presents a token.
    Token(Arc<Token>),
    /// The request is signed with a temporary key. It goes by its parent's id.
    Temporary(Arc<Temporary>),
    /// The request is part of an attempt at a restore, by this admin.
    Restore(Box<Caller>, Fence),
}

impl Caller {
    pub fn grant(&self) -> Option<&Grant> {
        match self {
            Caller::Anonymous => None,
            Caller::FoundingKey(credential) | Caller::Key(credential) => Some(&credential.grant),
            Caller::Token(token) => Some(&token.terms.grant),
            Caller::Temporary(key) => Some(&key.grant),
            Caller::Restore(admin, _) => admin.grant(),
        }
    }

    /// The caller, as an administrative request's record names it.
    pub fn author(&self) -> S3Result<Author> {
        match self {
            Caller::Anonymous | Caller::Token(_) => {
                Err(s3_error!(AccessDenied, "the request must be signed"))
            }
            Caller::Temporary(_) => Err(s3_error!(AccessDenied, "a temporary key cannot do that")),
            Caller::Restore(admin, _) => admin.author(),
            Caller::FoundingKey(founder) => Ok(Author::FoundingKey(founder.id.clone())),
            Caller::Key(key) => Ok(Author::Key { id: key.id.clone(), created_ms: key.created_ms }),
        }
    }

    /// Whether it is kept from the versions that are not current.
    pub fn has_no_versions(&self) -> bool {
        matches!(self, Caller::Token(_) | Caller::Temporary(_))
    }

    /// The caller, if the voters must check its right.
    pub fn grantee(&self) -> Option<Grantee> {
        if let Caller::Temporary(key) = self {
            return Some(Grantee::Temporary(key.delegate().into()));
        }
        self.grant().filter(|grant| grant.buckets.is_some() || grant.right == Right::Put)?;
        match self {
            Caller::Token(token) => Some(Grantee::Token(token.serial)),
            _ => self.author().ok().map(Grantee::Key),
        }
    }

    /// The caller, as its writes name it.
    pub fn sender(&self) -> Option<Grantee> {
        self.restorer().or(self.grantee()).or_else(|| Some(Grantee::Unlimited(self.id()?.into())))
    }

    /// The caller, if it is a restore.
    pub fn restorer(&self) -> Option<Grantee> {
        let Caller::Restore(admin, fence) = self else { return None };
        Some(Grantee::restorer(admin.id()?, *fence))
    }

    /// The caller of a request that has been handed to `s3s`.
    pub fn of<T>(request: &S3Request<T>) -> &Caller {
        request.extensions.get().unwrap_or(&Caller::Anonymous)
    }

    /// The id of the caller's key or token.
    pub fn id(&self) -> Option<&str> {
        match self {
            Caller::Anonymous => None,
            Caller::FoundingKey(credential) | Caller::Key(credential) => Some(&credential.id),
            Caller::Token(token) => Some(&token.id),
            Caller::Temporary(key) => key.parent.id(),
            Caller::Restore(admin, _) => admin.id(),
        }
    }

    /// The write class, live or bulk, that was declared for the caller's key or token.
    pub fn class(&self) -> Option<WriteClass> {
        match self {
            Caller::Anonymous => None,
            Caller::FoundingKey(credential) | Caller::Key(credential) => credential.class,
            Caller::Token(token) => token.terms.class,
            Caller::Temporary(key) => key.parent.class(),
            Caller::Restore(admin, _) => admin.class(),
        }
    }

    pub fn may_read(&self, bucket: &str) -> bool {
        self.grant().is_some_and(|grant| grant.allows_bucket(Right::Read, bucket))
    }

    pub fn may_read_all(&self) -> bool {
        self.grant().is_some_and(|grant| grant.allows_everywhere(Right::Read))
    }

    /// Fails if the credential has expired, or if this keyring shows that it has been revoked.
    pub fn check_in(&self, keyring: &Keyring, now: Present) -> S3Result<()> {
        let stands = match self {
            Caller::Restore(admin, _) => return admin.check_in(keyring, now),
            Caller::Temporary(key) => {
                key.parent.check_in(keyring, now)?;
                return expiry::check_temporary(key.terms.expires_ms, now);
            }
            Caller::Anonymous => true,
            Caller::FoundingKey(founder) => !keyring.retired.contains(&founder.id),
            Caller::Key(key) => keyring.holds(&key.id, key.created_ms),
            Caller::Token(token) => token.stands_in(keyring),
        };
        let is_suspended = match self {
            Caller::Anonymous | Caller::Temporary(_) | Caller::Restore(..) => false,
            Caller::FoundingKey(key) | Caller::Key(key) => keyring.suspended.keys.contains(&key.id),
            Caller::Token(token) => keyring.suspended.tokens.contains(token.serial),
        };
        if stands && is_suspended {
            return Err(suspended());
        }
        let lasts = match self {
            Caller::Token(token) if let Some(end_ms) = token.terms.expires_ms => {
                expiry::check("token", end_ms, now)
            }
            _ => Ok(()),
        };
        // An expired token is revoked in time too, but its holder should hear that it has expired.
        let has_expired = lasts.as_ref().is_err_and(|it| *it.code() == S3ErrorCode::AccessDenied);
        if stands || has_expired { lasts } else { Err(unknown()) }
    }

    /// The same, at the present, for which it waits if it must.
    async fn check_now(&self, keyring: &Keyring, service: &dyn Service) -> S3Result<()> {
        expiry::at_present(service, |now| self.check_in(keyring, now)).await
    }

    /// Fails if the credential has been revoked. It uses the local keyring if that was confirmed in
    /// the last 4 s, and otherwise does a linearizable read.
    pub async fn confirm(&self, service: &dyn Service) -> S3Result<()> {
        match service.keyring() {
            HeldKeyring { keyring, is_recent: true } => self.check_now(&keyring, service).await,
            _ => self.confirm_now(service).await,
        }
    }

    /// Like [`Caller::confirm`], but always does the linearizable read, which costs a round trip.
    pub async fn confirm_now(&self, service: &dyn Service) -> S3Result<()> {
        let keyring = service.current_keyring().await.map_err(from_service)?;
        self.check_now(&keyring, service).await
    }

    /// The same for an admin, whose signature has been verified. So it need not wait for the rate-limited read
    /// that strangers share, which would allow each connection of a backup only 20 requests a second.
    pub async fn confirm_admin(&self, service: &dyn Service) -> S3Result<()> {
        let keyring = service.keyring_at(Position::MAX).await.map_err(from_service)?;
        self.check_now(&keyring, service).await
    }
}

/// A request whose signature or token is valid. The keyring that was used may be out of date.
pub struct Authenticated {
    pub caller: Caller,
    pub claim: Claim,
    /// Whether that keyring was recent enough to rule out a revocation.
    pub is_confirmed: bool,
}

struct Signer {
    caller: Caller,
    /// Its access key, or that of its parent.
    key: Arc<Credential>,
    /// A temporary key's own secret.
    derived: Option<Secret>,
}

pub struct Authenticator {
    founder: Arc<Credential>,
    verifier: Verifier,
    listed: Listed,
}

impl Authenticator {
    pub fn new(access_key: &str, secret_key: &str) -> Authenticator {
        let founder = Arc::new(Credential {
            id: access_key.into(),
            label: "the founding key".into(),
            created_ms: 0,
            issuer: None,
            grant: Grant::everywhere(Right::Admin),
            class: None,
            secret: Secret(secret_key.into()),
        });
        Authenticator { founder, verifier: Verifier::default(), listed: Listed::default() }
    }

    pub fn founder(&self) -> Arc<Credential> {
        self.founder.clone()
    }

    pub async fn authenticate(
        &self,
        service: &dyn Service,
        request: &Request<'_>,
        raw_body: &mut RawBody,
    ) -> S3Result<Authenticated> {
        let (head, unauthorised) = (request.head, &raw_body.budgets.unauthorised);
        if let Some(text) = token::presented(&head.headers) {
            let check = pin!(find_bearer(service, &self.listed, &text));
            let (caller, is_confirmed) =
                unauthorised.check(&raw_body.connection, (head, 0), check).await?;
            return Ok(Authenticated { caller, claim: Claim::unsigned(head)?, is_confirmed });
        }
        let Some(signature) = Signature::find(head, &request.query)? else {
            let caller = Caller::Anonymous;
            let claim = Claim::unsigned(head)?;
            return Ok(Authenticated { caller, claim, is_confirmed: true });
        };
        let session_token = temporary::presented(&head.headers)?;
        let (Signer { caller, key, derived }, held) = {
            let check = pin!(async {
                let signer = self.signer(service, signature.access_key, session_token).await?;
                let check = |now| {
                    signature.check_time(now, request).or_else(|late| {
                        signature.check_time(called_off_began(request, now).ok_or(late)?, request)
                    })
                };
                expiry::at_present(service, check).await?;
                Ok(signer)
            });
            unauthorised.check(&raw_body.connection, (head, 0), check).await?
        };
        let key = match derived {
            // The verifier's cache goes by the id, which does not settle a temporary key's secret.
            Some(secret) => signature.key(&secret),
            None => self.verifier.key(&signature, &key.secret, held.keyring.revision),
        };
        let claim = self.verifier.verify(&signature, key, request, raw_body).await?;
        caller.check_now(&held.keyring, service).await?;
        // If the signature check had to wait for the body, the keyring may have aged meanwhile.
        Ok(Authenticated { caller, claim, is_confirmed: held.is_recent && !raw_body.was_awaited() })
    }

    /// Checks a form's policy against its fields, and says who has signed it.
    pub async fn authenticate_form(
        &self,
        service: &dyn Service,
        (policy, fields): (Option<&SignedPolicy<'_>>, &Fields),
        mut file: FilePart,
    ) -> S3Result<Authenticated> {
        let (mut caller, mut is_confirmed) = (Caller::Anonymous, true);
        if let Some(policy) = policy {
            let token = fields.get(SESSION_TOKEN).map(String::as_str).filter(|it| !it.is_empty());
            let (signer, held) = self.signer(service, policy.access_key, token).await?;
            policy.verify(signer.derived.as_ref().unwrap_or(&signer.key.secret))?;
            signer.caller.check_now(&held.keyring, service).await?;
            file.allowed_bytes =
                expiry::at_present(service, |now| policy.check(fields, now)).await?;
            (caller, is_confirmed) = (signer.caller, held.is_recent);
        }
        Ok(Authenticated { caller, claim: Claim::Form(file.into()), is_confirmed })
    }

    /// Who claims to have signed.
    async fn signer(
        &self,
        service: &dyn Service,
        id: &str,
        session_token: Option<&str>,
    ) -> S3Result<(Signer, HeldKeyring)> {
        let Some(session_token) = session_token else {
            let (key, held) = self.find(service, id).await?;
            return Ok((Signer { caller: self.caller(key.clone()), key, derived: None }, held));
        };
        // A parent can derive one by itself, and the older servers could not read its records.
        if !service.has_level(temporary::DELEGATION_LEVEL).await.map_err(from_service)? {
            return Err(temporary::needs_upgrade("a temporary key"));
        }
        let terms = Terms::decode(session_token, id)?;
        let (key, held) = self.find(service, terms.parent.id()).await?;
        let parent = self.caller(key.clone());
        // The parent may have been revoked, and its id imported again.
        if parent.author()? != terms.parent {
            return Err(unknown());
        }
        let derived = Some(temporary::secret(&key.secret, session_token));
        let caller = Caller::Temporary(Temporary::new(terms, parent, &key));
        Ok((Signer { caller, key, derived }, held))
    }

    fn caller(&self, credential: Arc<Credential>) -> Caller {
        match Arc::ptr_eq(&credential, &self.founder) {
            true => Caller::FoundingKey(credential),
            false => Caller::Key(credential),
        }
    }

    /// Looks up an access key. It may have just been issued or confirmed through another server, so
    /// one that is unknown or suspended is looked up again in the current keyring.
    async fn find(
        &self,
        service: &dyn Service,
        id: &str,
    ) -> S3Result<(Arc<Credential>, HeldKeyring)> {
        let mut held = service.keyring();
        let is_known = id == self.founder.id || held.keyring.credentials.contains_key(id);
        if !is_known || held.keyring.suspended.keys.contains(id) {
            let keyring = service.current_keyring().await.map_err(from_service)?;
            held = HeldKeyring { keyring, is_recent: true };
        }
        if id == self.founder.id {
            let is_retired = held.keyring.retired.contains(id);
            return if is_retired { Err(unknown()) } else { Ok((self.founder.clone(), held)) };
        }
        Ok((held.keyring.credentials.get(id).ok_or_else(unknown)?.clone(), held))
    }
}

/// Checks a token, and says whether the keyring that it was checked against was recent.
async fn find_bearer(
    service: &dyn Service,
    listed: &Listed,
    text: &str,
) -> S3Result<(Caller, bool)> {
    let mut held = service.keyring();
    let mut token = token::verify(text, &held.keyring);
    // The cluster's signing key may have just been created through another server, or the token confirmed.
    let is_suspended = |token: &Token| held.keyring.suspended.tokens.contains(token.serial);
    if token.as_ref().is_none_or(is_suspended) && text.starts_with(token::PREFIX) {
        let keyring = service.current_keyring().await.map_err(from_service)?;
        token = token::verify(text, &keyring);
        held = HeldKeyring { keyring, is_recent: true };
    }
    let token = Arc::new(token.ok_or_else(unknown)?);
    let caller = Caller::Token(token.clone());
    caller.check_now(&held.keyring, service).await?;
    if !listed.vouches_for(&token, service).await.map_err(from_service)? {
        return Err(unknown());
    }
    Ok((caller, held.is_recent))
}

fn suspended() -> S3Error {
    s3_error!(
        InvalidAccessKeyId,
        "this key or token is suspended since a recovery, a fork or an upgrade: an admin must run `shardwright key confirm`"
    )
}

fn unknown() -> S3Error {
    s3_error!(InvalidAccessKeyId, "this cluster has no such key or token, or it has been revoked")
}
