//! What the commands do for somebody at a terminal.

use std::fs::{self, File};
use std::io::Read;
use std::process::{Command, ExitStatus, Stdio};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use shardwright_client::{NodeState, NodeStatus};

use super::{command, two_sets};
use crate::harness::{BUCKET, Cluster, KIB, MIB, Process, Value, Values, shardwright};

/// Runs a command on a pseudo-terminal, and returns how it ended and all that it drew.
async fn on_screen(command: Command) -> (ExitStatus, String) {
    at_keyboard(command, None).await
}

/// The same, with this typed at the terminal.
async fn at_keyboard(mut command: Command, typed: Option<&str>) -> (ExitStatus, String) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let screen = openpt(flags).unwrap();
    unlockpt(&screen).unwrap();
    let terminal = ioctl_tiocgptpeer(&screen, flags).unwrap();
    command.env("TERM", "xterm").stdin(Stdio::null());
    if let Some(typed) = typed {
        rustix::io::write(&screen, typed.as_bytes()).unwrap();
        command.stdin(terminal.try_clone().unwrap());
    }
    let mut process =
        Process::spawn(command.stdout(terminal.try_clone().unwrap()).stderr(terminal));
    // The read below ends, with an error, once no process has the terminal open.
    drop(command);
    let drawn = tokio::task::spawn_blocking(|| {
        let mut drawn = Vec::new();
        let _ = File::from(screen).read_to_end(&mut drawn);
        String::from_utf8_lossy(&drawn).into_owned()
    });
    (process.exit().await, drawn.await.unwrap())
}

#[tokio::test]
async fn deleting_a_directory_needs_a_yes() {
    let cluster = Cluster::new(1).await;
    for (flag, typed, is_deleted) in [("", "\n", false), ("", "y\n", true), ("--yes", "", true)] {
        cluster.client().put(BUCKET, "old/1", "value").await.unwrap();
        let rm = command(&cluster, &format!("rm -r {BUCKET}/old {flag}"));
        let (status, screen) = at_keyboard(rm, Some(typed)).await;
        assert_eq!(screen.contains("Delete 1 objects (5 B)"), flag.is_empty(), "{screen}");
        let is_gone = cluster.client().head(BUCKET, "old/1").await.unwrap().is_none();
        assert_eq!([status.success(), is_gone], [is_deleted; 2], "{screen}");
    }
}

#[tokio::test]
async fn deleting_a_directory_needs_a_yes_although_its_output_is_piped() {
    let cluster = Cluster::new(1).await;
    cluster.client().put(BUCKET, "old/1", "value").await.unwrap();
    let (rm, mut shell) = (command(&cluster, &format!("rm -r {BUCKET}/old")), Command::new("sh"));
    shell.args(["-c", "\"$@\" 2>&1 | cat", "sh"]).arg(rm.get_program()).args(rm.get_args());
    let (_, screen) = at_keyboard(shell, Some("\n")).await;
    assert!(screen.contains("Delete 1 objects"), "{screen}");
    assert!(cluster.client().head(BUCKET, "old/1").await.unwrap().is_some());
}

#[tokio::test]
async fn long_commands_draw_bars() {
    let mut cluster = two_sets(3).await;
    let (file, value) = (cluster.site.path("file"), Value::fresh(20 * MIB).bytes());
    fs::write(&file, &value).unwrap();
    let (large, path) = (format!("{BUCKET}/large"), file.display());
    let kept = Values::write(&cluster.client_of(&[3]), [100 * KIB; 8]).await;
    let mut doomed = Values::default();
    doomed.overwrite(&cluster.client(), (0..1100).map(|n| (format!("old/{n}"), 10))).await;
    let hosts = format!("--hosts a,b,c --dir {}", cluster.site.path("other").display());

    for (command, expected) in [
        (command(&cluster, &format!("put {large} {path}")), &["Sending [", "of 20.97 MB"][..]),
        (command(&cluster, &format!("get {large} {path}")), &["Fetching [", "of 20.97 MB"]),
        (command(&cluster, &format!("rm -r {BUCKET}/old/")), &["Deleting [", "deleted 1100 obj"]),
        (command(&cluster, "cluster drain 1"), &["Draining set 1 ["]),
        (shardwright(&format!("cluster init {hosts}")), &["Writing keys [", "of 3 servers"]),
    ] {
        let (status, screen) = on_screen(command).await;
        assert!(status.success(), "{screen:?}");
        assert!(expected.iter().all(|text| screen.contains(text)), "{expected:?}: {screen:?}");
    }
    cluster.release(&cluster.set(1));
    assert!(fs::read(&file).unwrap() == value);
    assert!(cluster.client().list_all(BUCKET, "old/").await.unwrap().is_empty());
    kept.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_wait_says_what_it_is_waiting_for() {
    let mut cluster = Cluster::formatted(3).await;
    cluster.start(&[0, 1]);
    cluster.serving().await;
    // The command may ask either, and a server serves before it counts as up.
    for id in [0, 1] {
        let is_up = |node: &NodeStatus| node.state == NodeState::Up;
        cluster.until(id, "both to be up", |status| status.nodes[..2].iter().all(is_up)).await;
    }
    let (status, screen) = on_screen(command(&cluster, "status --wait-up --timeout 1")).await;
    assert!(!status.success(), "{screen:?}");
    assert!(screen.contains("] 2 of 3 up; server 2 is down"), "{screen:?}");
}
