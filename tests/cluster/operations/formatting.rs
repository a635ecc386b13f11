//! `format` founds a cluster once.

use std::fs;

use shardwright_client::Status;

use crate::harness::{
    BUCKET, Clocks, Cluster, KIB, Shim, Values, fails, files, shardwright, succeeds,
};

#[tokio::test]
async fn voters_whose_disks_are_not_mounted_cannot_be_formatted_into_an_empty_cluster() {
    let mut cluster = Cluster::tuned(3, &[("request_timeout_ms", 2000)]).await;
    let values = Values::write(&cluster.client(), [KIB]).await;
    let all = cluster.all();
    cluster.kill(&all);
    for &id in &all {
        fs::rename(cluster.data_dir(id), cluster.backup_dir(id)).unwrap();
        let said = fails(&mut cluster.command("format", id)).await;
        assert!(said.contains("has been formatted before"), "{said}");
    }
    cluster.start(&all);
    cluster.until(0, "a problem", |status| status.problem.is_some()).await;
    let answer = cluster.at(0).get(BUCKET, values.keys().next().unwrap()).await;
    assert!(answer.is_err_and(|error| error.is_transient()), "the empty cluster has answered");

    cluster.kill(&all);
    for &id in &all {
        files::remove(cluster.data_dir(id).to_owned());
        fs::rename(cluster.backup_dir(id), cluster.data_dir(id)).unwrap();
    }
    cluster.start(&all);
    values.check(&cluster.client()).await;
}

/// A container can write only beside its data, and that volume may be the one that is lost.
#[tokio::test]
async fn either_stub_shows_that_the_ticket_is_used_and_a_start_makes_them_again() {
    let mut cluster = Cluster::formatted(1).await;
    let config = cluster.site.path("etc/node.toml");
    let text = fs::read_to_string(cluster.config(0)).unwrap();
    fs::create_dir(cluster.site.path("etc")).unwrap();
    fs::write(&config, text.replace("\"node-0", "\"../node-0").replace("\"tls/", "\"../tls/"))
        .unwrap();
    cluster.stubs().into_iter().for_each(files::remove);
    cluster.start_with(0, shardwright("node --config").arg(&config));
    cluster.serving().await;
    cluster.kill(&[0]);
    cluster.wipe(&[0]);
    assert_eq!(cluster.stubs().len(), 2);
    for lost in cluster.stubs() {
        fs::remove_file(&lost).unwrap();
        let said = fails(shardwright("format --config").arg(&config)).await;
        assert!(said.contains("formatted before"), "{said}");
        fs::write(lost, "").unwrap();
    }
}

#[tokio::test]
async fn a_machine_that_is_installed_afresh_cannot_be_formatted_after_a_week() {
    let cluster = Cluster::formatted(1).await;
    cluster.wipe(&[0]);
    cluster.stubs().into_iter().for_each(files::remove);
    let (clocks, mut format) = (Clocks::new(&cluster.site).await, cluster.command("format", 0));
    clocks.give(0, &mut format);
    clocks.set(0, 8 * 24 * 3600);
    assert!(fails(&mut format).await.contains("within 7 days"));
    assert!(files::under(cluster.data_dir(0)).is_empty());
    clocks.set(0, 6 * 24 * 3600);
    succeeds(&mut format).await;

    // An operator can overrule the date, but not a stub.
    cluster.wipe(&[0]);
    clocks.set(0, 8 * 24 * 3600);
    assert!(fails(format.arg("--late")).await.contains("formatted before"));
    cluster.stubs().into_iter().for_each(files::remove);
    succeeds(&mut format).await;
}

#[tokio::test]
async fn a_voter_is_not_formatted_on_btrfs() {
    let cluster = Cluster::formatted(1).await;
    files::remove(cluster.data_dir(0).to_owned());
    cluster.stubs().into_iter().for_each(files::remove);
    let mut format = cluster.command("format", 0);
    Shim::new(&cluster)
        .await
        .preload(&mut format, 0)
        .envs([("SHIM_ERRORS", "1"), ("SHIM_BTRFS", "1")]);
    assert!(fails(&mut format).await.contains("use ext4 or XFS"));
    assert!(!cluster.data_dir(0).exists());
    succeeds(format.arg("--allow-unsupported-file-system")).await;
}

#[tokio::test]
async fn a_cluster_is_founded_without_an_absent_voter_at_an_operators_word() {
    let mut cluster = Cluster::formatted(3).await;
    cluster.wipe(&[2]);
    cluster.cut_power();
    cluster.tune(&cluster.all(), &[("silence_limit_ms", 1000)]);
    cluster.start(&[0, 1]);
    for id in [0, 1] {
        let explains = |it: &Status| it.problem.as_ref().is_some_and(|it| it.contains("go-on"));
        cluster.until(id, "an explanation", explains).await;
    }
    succeeds(shardwright("cluster go-on --yes --dir").arg(cluster.site.dir())).await;
    cluster.client().create_bucket(BUCKET).await.unwrap();
    cluster.start(&[2]);
    cluster.rejoined(2, 2).await;
}

#[tokio::test]
async fn a_cluster_is_founded_beside_a_voter_that_runs_on_an_empty_directory() {
    let mut cluster = Cluster::formatted(3).await;
    cluster.wipe(&[2]);
    cluster.cut_power();
    cluster.tune(&cluster.all(), &[("silence_limit_ms", 1000)]);
    cluster.start(&cluster.all());
    cluster.client().create_bucket(BUCKET).await.unwrap();
    cluster.rejoined(2, 2).await;
}

#[tokio::test]
async fn a_copy_of_the_clusters_directory_does_not_show_that_it_has_never_run() {
    let mut cluster = Cluster::formatted(3).await;
    let note = cluster.site.path(".never-run");
    let text = fs::read(&note).unwrap();
    cluster.open().await;
    cluster.cut_power();
    cluster.wipe(&[0, 1]);
    cluster.stubs().into_iter().for_each(files::remove);
    fs::write(note, text).unwrap();
    for id in [0, 1] {
        succeeds(&mut cluster.command("format", id)).await;
    }
    cluster.start(&[0, 1]);
    let explains = |it: &Status| it.problem.as_ref().is_some_and(|it| it.contains("newly form"));
    cluster.until(0, "an explanation", explains).await;
}
