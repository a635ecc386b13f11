//! The answer that sends a steered request elsewhere, or has it made in another way.

use hyper::{HeaderMap, StatusCode};
use s3s::{S3Error, S3Result};
use shardwright_api::{Ask, REFERRAL_HEADER, Referral, STEERING_HEADER};

use super::error::custom;

pub fn ask_of(headers: &HeaderMap) -> Option<Ask> {
    headers.get(STEERING_HEADER).map(|it| Ask::parse(it.as_bytes()))
}

/// Fails if a request was to be prompt, for one that may have to wait.
pub fn allow_waiting(headers: &HeaderMap) -> S3Result<()> {
    match ask_of(headers) {
        Some(Ask::Prompt | Ask::Nearest) => Err(refer(Referral::NotPrompt)),
        _ => Ok(()),
    }
}

pub fn refer(referral: Referral) -> S3Error {
    let why = "ask again as the header Shardwright-Referral says";
    let mut error = custom(StatusCode::MISDIRECTED_REQUEST, "Referred", why);
    let header = (REFERRAL_HEADER.parse().expect("it is valid"), super::text(referral.to_string()));
    error.set_headers(HeaderMap::from_iter([header]));
    error
}
