//! The scripts that complete our commands in a shell.

use std::process::Command;

use crate::harness::{binary, shardwright, succeeds};

#[tokio::test]
async fn bash_completes_commands() {
    const ASK: &str = r#"eval "$("$0" completions bash)"
        COMP_WORDS=(shardwright cluster rep) COMP_CWORD=2
        _shardwright shardwright rep cluster; echo "${COMPREPLY[@]}""#;
    assert_eq!(succeeds(Command::new("bash").args(["-c", ASK]).arg(binary())).await, "replace\n");
    for shell in ["zsh", "fish"] {
        let script = succeeds(&mut shardwright(&format!("completions {shell}"))).await;
        assert!(script.contains("wait-settled"));
    }
}
