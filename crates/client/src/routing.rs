//! The client's side of [steering](shardwright_steering): the clock and the headers.

use hyper::HeaderMap;
use shardwright_api::{Ask, REFERRAL_HEADER, Referral, Report, STEERING_HEADER};
use shardwright_steering::{Moment, Steering, Trip};
use tokio::time::{Instant, sleep};

/// A steering that goes by the runtime's clock.
pub fn new_steering() -> Steering {
    let began = Instant::now();
    Steering::new(move || began.elapsed())
}

/// Waits until a steering's clock says this.
pub async fn sleep_until(steering: &Steering, moment: Moment) {
    sleep(moment.saturating_sub(steering.now())).await;
}

/// Says in a request how its server is to treat it.
pub fn tell(ask: Ask, headers: &mut HeaderMap) {
    headers.insert(STEERING_HEADER, ask.to_string().try_into().expect("it has words and digits"));
}

/// Whether its server may decline a request for being busy, so that its body had better wait to be asked for.
pub fn may_be_declined(headers: &HeaderMap) -> bool {
    let ask = headers.get(STEERING_HEADER).map(|it| Ask::parse(it.as_bytes()));
    matches!(ask, Some(Ask::Within(_)))
}

/// Lets a trip hear the head of its answer, and takes out what only it is to know.
pub fn hear(trip: &Trip, status: u16, headers: &mut HeaderMap) -> Option<Referral> {
    let report = headers.remove(STEERING_HEADER);
    trip.hear(status, report.and_then(|it| it.to_str().ok()?.parse::<Report>().ok()));
    let referral = headers.remove(REFERRAL_HEADER).filter(|_| status == 421)?;
    Some(Referral::parse(referral.to_str().unwrap_or_default()))
}
