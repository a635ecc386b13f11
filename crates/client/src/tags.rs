//! Reading an object's tags, so that a copy of it can have them too.

use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use shardwright_api::TAG_COUNT_HEADER;

use crate::answer::Answer;
use crate::request::{Request, Route};
use crate::{Client, Error, Result};

impl<R: Route> Client<R> {
    /// Adds an object's tags to the answer to a read of it, if that says that it has any.
    pub(crate) async fn add_tags(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
        answer: &mut Answer,
    ) -> Result<()> {
        if answer.header(TAG_COUNT_HEADER).is_none_or(|count: u32| count == 0) {
            return Ok(());
        }
        let request = Request::object(Method::GET, bucket, key)?.param("tagging", "");
        let request = request.param_if("versionId", version_id);
        let Some(document) = self.find(&request).await? else { return Ok(()) };
        let xml = str::from_utf8(&document.bytes).map_err(Error::malformed)?;
        let tag =
            |xml| Ok(format!("{}={}", escaped_text(xml, "<Key>")?, escaped_text(xml, "<Value>")?));
        answer.set_tags(&xml.split("<Tag>").skip(1).map(tag).collect::<Result<Vec<_>>>()?.join("&"))
    }
}

/// An element's text as in a URL. Deserializing it would trim its spaces.
fn escaped_text(xml: &str, start: &str) -> Result<String> {
    let text = xml.split_once(start).and_then(|(_, rest)| rest.split('<').next());
    let text = quick_xml::escape::unescape(text.unwrap_or_default()).map_err(Error::malformed)?;
    Ok(utf8_percent_encode(&text, NON_ALPHANUMERIC).to_string())
}
