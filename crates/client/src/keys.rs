//! Access keys and tokens. All of this needs an admin key that is not limited to buckets.

use hyper::Method;
use shardwright_api::{
    Confirmation, CredentialKind, IssuedCredential, ListedCredential, NewCredential,
    TOKENS_PER_PAGE,
};

use crate::request::{Request, Route};
use crate::{Client, Result};

const KEYS: &str = "/shardwright/keys";

impl<R: Route> Client<R> {
    /// Makes a key or a token, which works at once through every server.
    pub async fn create_credential(&self, wanted: &NewCredential) -> Result<IssuedCredential> {
        let body = serde_json::to_vec(wanted).expect("it has only strings for keys");
        self.route.exchange(&Request::new(Method::POST, KEYS).payload(body.into())).await?.json()
    }

    /// All keys and then all tokens, each oldest first, without their secrets.
    pub async fn credentials(&self) -> Result<Vec<ListedCredential>> {
        let mut all = Vec::new();
        let mut after = None;
        loop {
            let page = self.credentials_page(after.as_deref()).await?;
            let tokens = page.iter().filter(|listed| listed.kind == CredentialKind::Token);
            after = tokens.map(|token| token.id.clone()).nth(TOKENS_PER_PAGE - 1);
            all.extend(page);
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// The 1,000 tokens after the one with this id. The first page also has all keys.
    pub async fn credentials_page(&self, after: Option<&str>) -> Result<Vec<ListedCredential>> {
        self.route.exchange(&Request::new(Method::GET, KEYS).param_if("after", after)).await?.json()
    }

    /// Ends the suspension of keys, tokens and public buckets after `cluster recover`.
    pub async fn confirm(&self, confirmation: &Confirmation) -> Result<()> {
        let body = serde_json::to_vec(confirmation).expect("it has only strings for keys");
        let request = Request::new(Method::POST, &format!("{KEYS}/confirm")).payload(body.into());
        self.route.exchange(&request).await.map(drop)
    }

    /// The buckets that were public until `cluster recover`, and have not been confirmed.
    pub async fn suspended_buckets(&self) -> Result<Vec<String>> {
        self.route
            .exchange(&Request::new(Method::GET, &format!("{KEYS}/suspended-buckets")))
            .await?
            .json()
    }

    /// Revokes a key or a token. Within five seconds, no server accepts it for any data.
    pub async fn revoke_credential(&self, id: &str) -> Result<()> {
        self.route.exchange(&Request::new(Method::DELETE, &format!("{KEYS}/{id}"))).await.map(drop)
    }
}
