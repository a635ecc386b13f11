//! Prints what each level costs in bytes and in time, on one core.
//!
//! `cargo run --release -p shardwright-erasure --example speed [SERVERS]`
//!
//! Rates are in GB of pack a second, and include allocating the results. Decoding is from the
//! last K−L rows, which hold the fewest plain fragments. The single row is the last one. Comparing
//! includes taking the fingerprints of all N shares.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shardwright_erasure::{Code, CodeRow, Fingerprint, Level, Shape};

const PACK_LENS: [usize; 2] = [64 << 10, 1 << 20];
const TRIALS: usize = 9;
const TRIAL_TIME: Duration = Duration::from_millis(5);

fn main() -> Result<(), Box<dyn Error>> {
    let servers = std::env::args().nth(1).map_or(Ok(25), |servers| servers.parse())?;
    let code = Code::new(Shape::new(servers)?);
    for pack_len in PACK_LENS {
        let pack: Bytes = rand::random_iter().take(pack_len).collect();
        println!("\n{servers} servers, a pack of {} KiB", pack_len >> 10);
        println!(
            "level  share bytes  N shares/pack  N-L shares/pack  encode  encode_row  decode  compare"
        );
        for level in 0..=code.shape().faults() {
            print_level(&code, &pack, level);
        }
    }
    Ok(())
}

fn print_level(code: &Code, pack: &Bytes, level: Level) {
    let shape = code.shape();
    let share_len = code.share_len(pack.len(), level);
    let cost = |shares: usize| (shares * share_len) as f64 / pack.len() as f64;
    let (sent, kept) = (cost(shape.servers()), cost(shape.servers() - usize::from(level)));

    let failed = usize::from(shape.faults() + level);
    let survivors: Vec<_> = shape.rows().zip(code.encode(pack, level)).skip(failed).collect();
    assert!(code.decode(pack.len(), &survivors).as_ref() == Ok(pack));

    let encode = gb_per_s(pack, || code.encode(pack, level));
    let row = gb_per_s(pack, || code.encode_row(pack, CodeRow(shape.servers() - 1), level));
    let decode = gb_per_s(pack, || code.decode(pack.len(), &survivors));
    let shares = code.encode(pack, level);
    let prints = |layer: usize| {
        shape.rows().zip(shares.iter().map(|share| Fingerprint::of(&share[layer]))).collect()
    };
    let layers = || Vec::from_iter((0..=level.into()).map(prints));
    let compare = gb_per_s(pack, || code.compare(pack.len(), &layers()));
    println!(
        "{level:5}{share_len:13}{sent:15.4}{kept:17.4}{encode:8.2}{row:12.2}{decode:8.2}{compare:9.2}"
    );
}

/// The best of several short trials, because other programs can only slow one down.
fn gb_per_s<T>(pack: &Bytes, work: impl Fn() -> T) -> f64 {
    let trial = |_| {
        let (start, mut bytes) = (Instant::now(), 0);
        while start.elapsed() < TRIAL_TIME {
            black_box(work());
            bytes += pack.len();
        }
        bytes as f64 / start.elapsed().as_secs_f64() / 1e9
    };
    (0..TRIALS).map(trial).fold(0.0, f64::max)
}
