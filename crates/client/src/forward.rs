//! Passing another client's request on as it is, for a proxy. Nothing is signed or interpreted.

use std::io;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{HeaderMap, Request, Response, StatusCode};

use crate::endpoint::Connection;
use crate::{Client, Endpoint, Result, SingleClient};

/// The answer to a forwarded request. Dropping it before its body has ended closes the connection.
pub struct Forwarded {
    response: Response<Incoming>,
    connection: Option<Connection>,
    endpoint: Endpoint,
}

impl Endpoint {
    /// Makes one attempt at a request. If its body fails, the connection is closed, so the server does
    /// not take the body for whole.
    pub async fn forward(
        &self,
        request: Request<Option<BoxStream<'static, io::Result<Bytes>>>>,
    ) -> Result<Forwarded> {
        let message = request.map(|body| match body {
            None => Either::Left(Full::default()),
            Some(pieces) => {
                Either::Right(UnsyncBoxBody::new(StreamBody::new(pieces.map_ok(Frame::data))))
            }
        });
        let (response, connection) = self.transmit(message, &0.into(), 0).await?;
        Ok(Forwarded { response, connection: Some(connection), endpoint: self.clone() })
    }
}

impl Forwarded {
    /// Its status, which may be any.
    pub fn status(&self) -> StatusCode {
        self.response.status()
    }

    /// Takes its headers out.
    pub fn take_headers(&mut self) -> HeaderMap {
        std::mem::take(self.response.headers_mut())
    }

    /// The next bytes of the body, however long they take.
    pub async fn piece(&mut self) -> Result<Option<Bytes>> {
        while let Some(connection) = &self.connection
            && let Some(frame) = connection.driver.fetch(self.response.frame()).await
        {
            if let Ok(bytes) = frame.map_err(|error| self.endpoint.broke(&error))?.into_data() {
                return Ok(Some(bytes));
            }
        }
        self.connection.take().into_iter().for_each(|idle| self.endpoint.release(idle));
        Ok(None)
    }

    /// The rest of the body.
    pub async fn bytes(&mut self) -> Result<Bytes> {
        let mut bytes = Vec::new();
        while let Some(piece) = self.piece().await? {
            bytes.extend_from_slice(&piece);
        }
        Ok(bytes.into())
    }
}

impl From<Endpoint> for SingleClient {
    fn from(route: Endpoint) -> SingleClient {
        Client { route }
    }
}
