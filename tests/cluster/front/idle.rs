//! Uploads whose clients have fallen silent.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Origin;

async fn status_on(stream: &mut TcpStream) -> String {
    let mut start = [0; 12];
    stream.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

/// If the later write had waited until the front lost patience, the idle one would get 400.
#[tokio::test]
async fn a_whole_write_passes_an_idle_one_of_its_key_which_goes_on_only_if_that_is_refused() {
    let origin = Origin::new("").await;
    let put = origin.signed_put("key", b"earlier");
    let (start, end) = put.split_at(put.len() - 2);
    for (condition, statuses, value) in
        [("x-other: 1", ["200", "409"], "later"), ("if-match: \"0\"", ["412", "200"], "earlier")]
    {
        let mut idle = origin.send(start).await;
        origin.front.until("spooled_writes", 1).await;
        let later = origin.signed("PUT", "key", &[condition]).head(5) + "later";
        let later = status_on(&mut origin.send(later.as_bytes()).await).await;
        _ = idle.write_all(end).await;
        assert_eq!([later, status_on(&mut idle).await], statuses);
        origin.front.until("spooled_writes", 0).await;
        assert_eq!(origin.stored("key").await.unwrap(), value);
    }
}
