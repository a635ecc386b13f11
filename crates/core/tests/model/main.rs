//! x
mod disk;
mod progress;
mod scenario;
mod search;
mod server;
mod world;

use progress::Ailment;
use scenario::{Bounds, Scenario};
use search::Step;
use shardwright_core::flaws::Flaw;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREE: Bounds = Bounds {
    servers: 3,
    term: 2,
    writes: 0,
    crashes: 0,
    roll_backs: 0,
    hidings: 0,
    retirements: 0,
    late: 0,
    inquiries: 1,
    victims: &[0, 1],
    candidates: &[0, 1, 2],
    unreliable: &[],
    faults_move: false,
    spreads_logs: false,
    keeps_findings: false,
};

#[test]
fn probe() {
    let spec = std::env::var("P").unwrap();
    let mut s = Scenario::new(THREE);
    let list = |v: &str| -> &'static [usize] { v.bytes().map(|b| (b - b'0') as usize).collect::<Vec<_>>().leak() };
    for kv in spec.split_whitespace() {
        let (k, v) = kv.split_once('=').unwrap();
        let b = &mut s.bounds;
        match k {
            "n" => b.servers = v.parse().unwrap(),
            "t" => b.term = v.parse().unwrap(),
            "w" => b.writes = v.parse().unwrap(),
            "c" => b.crashes = v.parse().unwrap(),
            "r" => b.roll_backs = v.parse().unwrap(),
            "h" => b.hidings = v.parse().unwrap(),
            "ret" => b.retirements = v.parse().unwrap(),
            "l" => b.late = v.parse().unwrap(),
            "i" => b.inquiries = v.parse().unwrap(),
            "v" => b.victims = list(v),
            "cand" => b.candidates = list(v),
            "u" => b.unreliable = list(v),
            "move" => b.faults_move = true,
            "split" => b.spreads_logs = true,
            "keep" => b.keeps_findings = true,
            "a" => s.ailments = list(v).iter().map(|&i| Ailment::ALL[i]).collect::<Vec<_>>().leak(),
            "hd" => s.ailments = vec![Ailment::HalfDeaf(v.parse().unwrap())].leak(),
            "cl" => s.ailments = vec![Ailment::CrashLoop(v.parse().unwrap())].leak(),
            "f" => s.flaw = Flaw::ALL.into_iter().find(|f| format!("{f:?}") == v),
            "pre" => for p in v.split(',') {
                let a = list(&p[1..]);
                s = s.after([match &p[..1] {
                    "S" => Step::Stand(a[0]),
                    "V" => Step::RequestVote { candidate: a[0], voter: a[1] },
                    "W" => Step::Write(a[0]),
                    "R" => Step::Replicate { leader: a[0], follower: a[1], last: a[2] },
                    "C" => Step::Crash(a[0]),
                    "K" => Step::Copy(a[0]),
                    "B" => Step::RollBack(a[0]),
                    "A" => Step::Recover { asker: a[0], helper: a[1] },
                    "D" => Step::Deadline { server: a[0], faulty: a[1..].iter().copied().collect() },
                    "H" => Step::Hide(a[0]),
                    _ => panic!(),
                }]);
            },
            _ => panic!(),
        }
    }
    if let Err(e) = s.check() { println!("{e}"); }
}
