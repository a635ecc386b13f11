//! What the commands do for somebody at a terminal.

use std::fs;
use std::process::Command;

use super::{command, two_sets};
use crate::harness::{BUCKET, Cluster, KIB, MIB, Value, Values, shardwright, succeeds};

/// Runs a command on a pseudo-terminal, and returns all that it drew.
async fn on_screen(command: Command) -> String {
    const SPAWN: &str =
        "import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))";
    let mut python = Command::new("python3");
    python.args(["-c", SPAWN]).arg(command.get_program()).args(command.get_args());
    succeeds(python.env("TERM", "xterm").stdin(std::process::Stdio::null())).await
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
        let screen = on_screen(command).await;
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
    let wait = command(&cluster, "status --wait-up --timeout 1");
    let mut shell = Command::new("sh");
    shell.args(["-c", "! \"$@\"", "sh"]).arg(wait.get_program()).args(wait.get_args());
    let screen = on_screen(shell).await;
    assert!(screen.contains("] 2 of 3 up; server 2 is down"), "{screen:?}");
}

#[tokio::test]
async fn bash_completes_commands() {
    const ASK: &str = r#"eval "$("$0" completions bash)"
        COMP_WORDS=(shardwright cluster rep) COMP_CWORD=2
        _shardwright shardwright rep cluster; echo "${COMPREPLY[@]}""#;
    let program = env!("CARGO_BIN_EXE_shardwright");
    assert_eq!(succeeds(Command::new("bash").args(["-c", ASK, program])).await, "replace\n");
    for shell in ["zsh", "fish"] {
        let script = succeeds(&mut shardwright(&format!("completions {shell}"))).await;
        assert!(script.contains("wait-settled"));
    }
}
