//! AWS Signature Version 4, in the `Authorization` header.

use hmac::{Hmac, KeyInit, Mac};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use time::OffsetDateTime;
use time::macros::format_description;

use crate::Config;
use crate::request::Request;

type Key = Hmac<Sha256>;

pub(crate) struct Signer {
    config: Config,
    /// A date and its signing key, which costs more to derive than a signature does.
    today: Mutex<Option<(String, Key)>>,
}

impl Signer {
    pub fn new(config: &Config) -> Signer {
        Signer { config: config.clone(), today: Mutex::default() }
    }

    /// All the headers to send with `request`, its own included.
    pub fn headers<'a>(
        &self,
        request: &'a Request,
        host: &str,
        now: OffsetDateTime,
    ) -> Vec<(&'a str, Vec<u8>)> {
        let time = now.format(format_description!("[year][month][day]T[hour][minute][second]Z"));
        let time = time.expect("a time has every part of the format");
        let payload = match self.config.sign_payloads {
            true => hex::encode(request.payload.sha256()),
            false => "UNSIGNED-PAYLOAD".to_owned(),
        };
        let mut headers: Vec<_> =
            request.headers.iter().map(|(name, value)| (&**name, value.clone())).collect();
        headers.push(("host", host.into()));
        headers.push(("x-amz-content-sha256", payload.clone().into()));
        headers.push(("x-amz-date", time.clone().into()));
        // The values of a repeated header keep their order, and are signed as one.
        headers.sort_by_key(|(name, _)| *name);
        let fields = || headers.chunk_by(|one, other| one.0 == other.0);
        let names = fields().map(|field| field[0].0).collect::<Vec<_>>().join(";");

        let target = format!("{}\n{}\n{}\n", request.method, request.path, request.query());
        let mut canonical = target.into_bytes();
        for field in fields() {
            let values: Vec<_> = field.iter().map(|(_, value)| single_spaced(value)).collect();
            canonical.extend([field[0].0.as_bytes(), b":", &values.join(&b','), b"\n"].concat());
        }
        canonical.extend(format!("\n{names}\n{payload}").bytes());

        let Config { access_key, region, .. } = &self.config;
        let date = &time[..8];
        let scope = format!("{date}/{region}/s3/aws4_request");
        let digest = hex::encode(Sha256::digest(canonical));
        let statement = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{digest}");
        let signature = hex::encode(mac(self.key(date), &statement));
        let authorization = format!(
            "AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders={names}, \
             Signature={signature}"
        );
        headers.push(("authorization", authorization.into()));
        headers
    }

    fn key(&self, date: &str) -> Key {
        let mut today = self.today.lock();
        if let Some((_, key)) = today.as_ref().filter(|(cached, _)| cached == date) {
            return key.clone();
        }
        let secret = key_from(format!("AWS4{}", self.config.secret_key).as_bytes());
        let key = [date, &self.config.region, "s3", "aws4_request"]
            .into_iter()
            .fold(secret, |key, part| key_from(&mac(key, part)));
        *today = Some((date.to_owned(), key.clone()));
        key
    }
}

fn single_spaced(value: &[u8]) -> Vec<u8> {
    let words = value.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join(&b' ')
}

fn key_from(bytes: &[u8]) -> Key {
    Key::new_from_slice(bytes).expect("HMAC takes keys of any length")
}

fn mac(key: Key, message: &str) -> [u8; 32] {
    key.chain_update(message).finalize().into_bytes().into()
}

#[cfg(test)]
mod tests {
    use hyper::Method;
    use time::format_description::well_known::Rfc3339;

    use super::*;

    /// The worked example for listing a bucket in the S3 API reference.
    #[test]
    fn a_signature_matches_the_published_one_after_the_date_changes() {
        let config =
            Config::new("AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY");
        let signer = Signer::new(&config);
        let request = Request::new(Method::GET, "/").param("prefix", "J").param("max-keys", 2);
        let sign = |time: &str| {
            let host = "examplebucket.s3.amazonaws.com";
            let time = OffsetDateTime::parse(time, &Rfc3339).unwrap();
            signer.headers(&request, host, time).pop().unwrap().1
        };
        sign("2013-05-23T23:59:59Z");
        let published = "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7";
        assert!(sign("2013-05-24T00:00:00Z").ends_with(published.as_bytes()));
    }
}
