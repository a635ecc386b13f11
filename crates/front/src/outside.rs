//! All that a front takes from the network and from chance. The simulation stands in for it.

#[cfg(not(test))]
pub use real::*;

#[cfg(test)]
pub use crate::simulation::network::{Endpoint, Forwarded, Peer, on_continue, rng};

#[cfg(not(test))]
mod real {
    pub use rand::rng;
    pub use shardwright_client::{Endpoint, Forwarded};
    pub use shardwright_s3::proxying::Peer;

    pub fn on_continue<B>(request: &mut http::Request<B>, tell: impl Fn() + Send + Sync + 'static) {
        hyper::ext::on_informational(request, move |interim| {
            if interim.status() == http::StatusCode::CONTINUE {
                tell();
            }
        });
    }
}
