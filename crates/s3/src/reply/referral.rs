//! The answer that sends a steered request elsewhere, or has it made in another way.

use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};
use s3s::{S3Error, S3Result};
use shardwright_api::{
    Ask, Info, Name, REFERRAL_HEADER, Referral, SMALL_VALUE_BYTES, STEERING_HEADER, Select,
    is_playlist,
};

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

/// Says of each value whether a GET of this name is better made at its keeper, unless it is of none.
pub fn wish_for_keeper<'a>(
    head: &Parts,
    name: &Name,
    select: Select<'a>,
) -> Option<impl Fn(&Info) -> bool + Sync + use<'a>> {
    let is_segment = matches!(name, Name::Key(key) if !is_playlist(&key.key));
    (is_segment && head.method == Method::GET && ask_of(&head.headers) == Some(Ask::Nearest))
        .then_some(move |info: &Info| {
            info.size > SMALL_VALUE_BYTES && select(info) == (0..info.size)
        })
}

pub fn refer(referral: Referral) -> S3Error {
    let why = "ask again as the header Shardwright-Referral says";
    let mut error = custom(StatusCode::MISDIRECTED_REQUEST, "Referred", why);
    let header = (REFERRAL_HEADER.parse().expect("it is valid"), super::text(referral.to_string()));
    error.set_headers(HeaderMap::from_iter([header]));
    error
}
