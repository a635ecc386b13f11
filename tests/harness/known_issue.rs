//! Expected failures: tests that show a bug which is still open.

use std::io::Write;

/// Takes the verdict of the one check that shows the bug `journal/bugs/*/{name}.md`, and reports it
/// without failing the test, if its message has the `symptom`. Any other verdict fails the test.
#[allow(dead_code, reason = "there may be no known issue")]
#[track_caller]
pub fn expect_failure(name: &str, symptom: &str, verdict: anyhow::Result<()>) {
    assert!(verdict.is_err(), "known issue {name} does not show: is it fixed?");
    expect_failure_at_times(name, symptom, verdict);
}

/// The same for a bug that shows only in some runs, so that its check may pass.
#[allow(dead_code, reason = "there may be no known issue")]
#[track_caller]
pub fn expect_failure_at_times(name: &str, symptom: &str, verdict: anyhow::Result<()>) {
    let report = match verdict.map_err(|error| format!("{error:#}")) {
        Err(error) if error.contains(symptom) => {
            format!("expected failure, known issue {name}: {error}")
        }
        Err(error) => panic!("known issue {name} shows as {symptom:?}, but this is: {error}"),
        Ok(()) => format!("not shown in this run, known issue {name}"),
    };
    // Unlike `eprintln!`, this is shown although the test passes.
    std::io::stderr().write_all(format!("{report}\n").as_bytes()).unwrap();
}
