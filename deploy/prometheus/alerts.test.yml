# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a set of 25 loses 6 servers, then 7, then 13; one server is cut off all along
    interval: 1m
    input_series:
      - {series: 'shardwright_set_spare_failures{job="shardwright", set="1", server="25"}', values: 12x4 6x4 5x4 -1x4}
      - {series: 'shardwright_set_servers{job="shardwright", set="1", server="25", state="up"}', values: 25x4 19x4 18x4 12x4}
      - {series: 'shardwright_set_servers{job="shardwright", set="1", server="25", state="down"}', values: 0x4 6x4 7x4 13x4}
      - {series: 'shardwright_set_spare_failures{job="shardwright", set="1", server="26"}', values: -12+0x19}
      - {series: 'shardwright_set_servers{job="shardwright", set="1", server="26", state="up"}', values: 1x19}
      - {series: 'shardwright_set_servers{job="shardwright", set="1", server="26", state="down"}', values: 24x19}
    alert_rule_test:
      - {alertname: ShardwrightServersDown, eval_time: 6m}
      - alertname: ShardwrightServersDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 1, severity: ticket}
            exp_annotations:
              summary: "Set 1 has servers that do not answer: 6."
              runbook: docs/runbooks/servers.md#a-server-is-down
      - {alertname: ShardwrightFewSpareFailures, eval_time: 9m}
      - alertname: ShardwrightFewSpareFailures
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 1, severity: page}
            exp_annotations:
              summary: "Set 1 can bear only 5 more failures."
              runbook: docs/runbooks/servers.md#a-server-is-down
      - {alertname: ShardwrightMajorityLost, eval_time: 14m}
      - {alertname: ShardwrightFewSpareFailures, eval_time: 17m}
      - alertname: ShardwrightMajorityLost
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 1, severity: page}
            exp_annotations:
              summary: "Most of the servers of set 1 are down or recovering."
              runbook: docs/runbooks/servers.md#a-set-has-lost-its-majority

  - name: packs are out of reach, and then turn out to be gone; one server is cut off all along
    interval: 1m
    input_series:
      - {series: 'shardwright_set_unreachable_packs{job="shardwright", set="1", server="25"}', values: 0x4 3x4 0x4}
      - {series: 'shardwright_set_unreachable_packs{job="shardwright", set="1", server="26"}', values: 9x14}
      - {series: 'shardwright_set_lost_packs{job="shardwright", set="1", server="25"}', values: 0x9 3x4}
      - {series: 'shardwright_set_lost_packs{job="shardwright", set="1", server="26"}', values: 0x14}
    alert_rule_test:
      - {alertname: ShardwrightDataUnreachable, eval_time: 4m}
      - alertname: ShardwrightDataUnreachable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 1, severity: page}
            exp_annotations:
              summary: "Set 1 has packs that need servers which do not answer: at least 3."
              runbook: docs/runbooks/damage.md#values-are-lost
      - {alertname: ShardwrightDataLost, eval_time: 8m}
      - alertname: ShardwrightDataLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 1, severity: page}
            exp_annotations:
              summary: "Set 1 has packs that cannot be rebuilt: at least 3."
              runbook: docs/runbooks/damage.md#values-are-lost

  - name: a whole set falls silent
    interval: 1m
    input_series:
      - {series: 'up{job="shardwright", set="2", server="6"}', values: 1x4 0x9}
      - {series: 'up{job="shardwright", set="2", server="7"}', values: 1x8 0x5}
    alert_rule_test:
      - {alertname: ShardwrightMajorityLost, eval_time: 8m}
      - alertname: ShardwrightServersDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 2, severity: ticket}
            exp_annotations:
              summary: "Set 2 has servers that do not answer: 1."
              runbook: docs/runbooks/servers.md#a-server-is-down
      - alertname: ShardwrightMajorityLost
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 2, severity: page}
            exp_annotations:
              summary: "Most of the servers of set 2 are down or recovering."
              runbook: docs/runbooks/servers.md#a-set-has-lost-its-majority

  - name: one voter meets another history
    interval: 1m
    input_series:
      - {series: 'shardwright_history_diverged{job="shardwright", server="0"}', values: 0x9}
      - {series: 'shardwright_history_diverged{job="shardwright", server="1"}', values: 0x4 1x4}
    alert_rule_test:
      - {alertname: ShardwrightHistoryDiverged, eval_time: 4m}
      - alertname: ShardwrightHistoryDiverged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: shardwright, severity: page}
            exp_annotations:
              summary: "Two committed histories have met. The cluster has stopped, and an operator must choose one."
              runbook: docs/runbooks/old-disks.md#the-history-has-diverged

  - name: leaders
    interval: 1m
    input_series:
      - {series: 'shardwright_has_leader{job="shardwright", server="0"}', values: 0x9}
      - {series: 'shardwright_has_leader{job="shardwright", server="1"}', values: 1x4 0x4}
      - {series: 'shardwright_elections_total{job="shardwright", server="0"}', values: 0x19 1+1x40}
    alert_rule_test:
      - {alertname: ShardwrightNoLeader, eval_time: 4m}
      - alertname: ShardwrightNoLeader
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: shardwright, severity: page}
            exp_annotations:
              summary: "No server knows of a leader, so nothing can be read or written."
              runbook: docs/runbooks/servers.md#no-leader
      - {alertname: ShardwrightLeaderKeepsChanging, eval_time: 30m}
      - alertname: ShardwrightLeaderKeepsChanging
        eval_time: 55m
        exp_alerts:
          - exp_labels: {job: shardwright, severity: ticket}
            exp_annotations:
              summary: "There were 15 elections in 15 minutes."
              runbook: docs/runbooks/servers.md#no-leader

  - name: a restart is not a lost disk
    interval: 1m
    input_series:
      - {series: 'shardwright_incarnation{job="shardwright", server="3"}', values: 1x4 0 1x4 _x10 0 2x80}
    alert_rule_test:
      - {alertname: ShardwrightDiskLost, eval_time: 8m}
      - alertname: ShardwrightDiskLost
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: shardwright, server: 3, severity: ticket}
            exp_annotations:
              summary: "Server 3 has lost its disk, and rejoined."
              runbook: docs/runbooks/disks.md#a-disk-is-lost
      - {alertname: ShardwrightDiskLost, eval_time: 90m}

  - name: an index will be full within a month, and another only seemed so after a restart
    interval: 5m
    input_series:
      - {series: 'shardwright_index_room_seconds{job="shardwright", set="0", server="1"}', values: 600x12 9000000x120}
      - {series: 'shardwright_index_room_seconds{job="shardwright", set="0", server="2"}', values: 3000000x59 1728000x72}
    alert_rule_test:
      - {alertname: ShardwrightVotersFillingUp, eval_time: 1h}
      - {alertname: ShardwrightVotersFillingUp, eval_time: 7h}
      - alertname: ShardwrightVotersFillingUp
        eval_time: 9h
        exp_alerts:
          - exp_labels: {job: shardwright, severity: ticket}
            exp_annotations:
              summary: "At the recent rate, a voter has no room for keys in 20d 0h 0m 0s."
              runbook: docs/runbooks/room.md#the-voters-are-filling-up

  - name: the voters fill, and one waits for room
    interval: 1m
    input_series:
      - {series: 'shardwright_voters_refusing{job="shardwright", set="1", server="30", writes="puts"}', values: 0x9 1x10}
      - {series: 'shardwright_voters_refusing{job="shardwright", set="1", server="30", writes="deletes"}', values: 0x20}
      - {series: 'shardwright_waiting_for_room{job="shardwright", set="0", server="3"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: ShardwrightVotersFull, eval_time: 9m}
      - alertname: ShardwrightVotersFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: shardwright, writes: puts, severity: page}
            exp_annotations:
              summary: "The voters lack room, so every set refuses puts."
              runbook: docs/runbooks/room.md#the-voters-are-full
      - {alertname: ShardwrightWaitingForRoom, eval_time: 10m}
      - alertname: ShardwrightWaitingForRoom
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, severity: page}
            exp_annotations:
              summary: "Server 3 cannot go on until its disk has room."
              runbook: docs/runbooks/room.md#a-server-waits-for-room

  - name: a drive fails
    interval: 1m
    input_series:
      - {series: 'shardwright_drives{job="shardwright", set="0", server="3", state="failed"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: ShardwrightDriveFailed, eval_time: 11m}
      - alertname: ShardwrightDriveFailed
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, state: failed, severity: ticket}
            exp_annotations:
              summary: "Server 3 has drives that have failed: 1."
              runbook: docs/runbooks/disks.md#a-drive-is-dead

  - name: a disk fills, and rots
    interval: 1m
    input_series:
      - {series: 'shardwright_disk_capacity_bytes{job="shardwright", set="0", server="3"}', values: 0 100x39}
      - {series: 'shardwright_disk_free_bytes{job="shardwright", set="0", server="3"}', values: 0 39-1x39}
      - {series: 'shardwright_disk_full{job="shardwright", set="0", server="3"}', values: 0x35 1x4}
      - {series: 'shardwright_damaged_shares_total{job="shardwright", set="0", server="3"}', values: 0x19 2x20}
      - {series: 'shardwright_memory_errors_total{job="shardwright", set="0", server="3"}', values: 0x19 1x20}
      - {series: 'shardwright_miscoded_reads_total{job="shardwright", set="0", server="3"}', values: 0x19 2x20}
      - {series: 'shardwright_unreadable_files{job="shardwright", set="0", server="3"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ShardwrightDiskFillingUp, eval_time: 30m}
      - alertname: ShardwrightDiskFillingUp
        eval_time: 38m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, severity: ticket}
            exp_annotations:
              summary: "Set 0 has disks that are over 85% full: 1."
              runbook: docs/runbooks/room.md#a-disk-is-full
      - {alertname: ShardwrightDiskFull, eval_time: 35m}
      - alertname: ShardwrightDiskFull
        eval_time: 38m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, severity: page}
            exp_annotations:
              summary: "Set 0 has servers that refuse new shares: 1."
              runbook: docs/runbooks/room.md#a-disk-is-full
      - {alertname: ShardwrightFaultyMemory, eval_time: 19m}
      - alertname: ShardwrightFaultyMemory
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, severity: ticket}
            exp_annotations:
              summary: "Bytes have changed in the memory of server 3 in the last hour."
              runbook: docs/runbooks/damage.md#faulty-memory
      - {alertname: ShardwrightMiscodedShares, eval_time: 19m}
      - alertname: ShardwrightMiscodedShares
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, severity: ticket}
            exp_annotations:
              summary: "A read through server 3 has met a miscoded share in the last hour."
              runbook: docs/runbooks/damage.md#a-miscoded-share
      - {alertname: ShardwrightDamagedShares, eval_time: 19m}
      - alertname: ShardwrightDamagedShares
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, severity: ticket}
            exp_annotations:
              summary: "Server 3 has found damaged shares in the last hour."
              runbook: docs/runbooks/damage.md#damaged-shares
      - {alertname: ShardwrightUnreadableFiles, eval_time: 22m}
      - alertname: ShardwrightUnreadableFiles
        eval_time: 26m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, severity: ticket}
            exp_annotations:
              summary: "Server 3 has files of shares that it cannot read: 1."
              runbook: docs/runbooks/damage.md#files-that-cannot-be-read

  - name: a voter has saved writes that a restart dropped
    interval: 1m
    input_series:
      - {series: 'shardwright_unapplied_writes{job="shardwright", set="0", server="3"}', values: 0 0 2 2}
    alert_rule_test:
      - {alertname: ShardwrightUnappliedWrites, eval_time: 1m}
      - alertname: ShardwrightUnappliedWrites
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: shardwright, set: 0, server: 3, severity: ticket}
            exp_annotations:
              summary: "Server 3 has writes that a restart without it has dropped: 2."
              runbook: docs/runbooks/old-disks.md#a-restart-has-dropped-writes

  - name: one repair gains, one loses ground, and one is stuck
    interval: 1m
    input_series:
      - {series: 'shardwright_repair_bytes{job="shardwright", server="1"}', values: 9e9-1e8x60}
      - {series: 'shardwright_recovering{job="shardwright", server="1"}', values: 1x60}
      - {series: 'shardwright_repaired_bytes_total{job="shardwright", server="1"}', values: 0+1e8x60}
      - {series: 'shardwright_repair_bytes{job="shardwright", server="2"}', values: 1e9+1e6x29 0x30}
      - {series: 'shardwright_recovering{job="shardwright", server="3"}', values: 0x29 1x30}
      - {series: 'shardwright_repaired_bytes_total{job="shardwright", server="3"}', values: 5x60}
    alert_rule_test:
      - alertname: ShardwrightRepairNotKeepingUp
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: shardwright, server: 2, severity: ticket}
            exp_annotations:
              summary: "Repair on server 2 has gained nothing in 15 minutes."
              runbook: docs/runbooks/load.md#repair-is-not-keeping-up
      - {alertname: ShardwrightRepairNotKeepingUp, eval_time: 40m}
      - alertname: ShardwrightRepairNotKeepingUp
        eval_time: 55m
        exp_alerts:
          - exp_labels: {job: shardwright, server: 3, severity: ticket}
            exp_annotations:
              summary: "Repair on server 3 has gained nothing in 15 minutes."
              runbook: docs/runbooks/load.md#repair-is-not-keeping-up

  - name: slowness
    interval: 1m
    input_series:
      - {series: 'shardwright_slow{job="shardwright", server="4"}', values: 0x9 1 1 0x9 1x20}
      - {series: 'shardwright_slow_downs_total{job="shardwright", server="4"}', values: 0+1x19 119+100x20}
      - {series: 'shardwright_requests_total{job="shardwright", server="4", operation="put"}', values: 0+1000x40}
      - {series: 'shardwright_write_stage_seconds_bucket{job="shardwright", server="4", stage="cover", le="0.25"}', values: 0+100x19 1900x20}
      - {series: 'shardwright_write_stage_seconds_bucket{job="shardwright", server="4", stage="cover", le="0.5"}', values: 0+100x40}
      - {series: 'shardwright_write_stage_seconds_bucket{job="shardwright", server="4", stage="cover", le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: ShardwrightServerSlow, eval_time: 25m}
      - alertname: ShardwrightServerSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: shardwright, server: 4, severity: ticket}
            exp_annotations:
              summary: "Server 4 is far slower than its peers, and is being spared."
              runbook: docs/runbooks/load.md#a-server-is-slow
      - {alertname: ShardwrightOverloaded, eval_time: 19m}
      - alertname: ShardwrightOverloaded
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: shardwright, severity: page}
            exp_annotations:
              summary: "10% of requests are told to slow down."
              runbook: docs/runbooks/load.md#overload
      - {alertname: ShardwrightWritesSlow, eval_time: 19m}
      - alertname: ShardwrightWritesSlow
        eval_time: 38m
        exp_alerts:
          - exp_labels: {job: shardwright, stage: cover, severity: ticket}
            exp_annotations:
              summary: "The cover stage of a write takes 497.5ms at p99."
              runbook: docs/runbooks/load.md#overload

  - name: one certificate has 60 days and an hour left, and another 7 days and an hour
    interval: 1m
    input_series:
      - {series: 'shardwright_certificate_expiry_timestamp_seconds{job="shardwright", server="4", certificate="peer"}', values: 5187600x90}
      - {series: 'shardwright_certificate_expiry_timestamp_seconds{job="shardwright", server="4", certificate="https"}', values: 608400x90}
    alert_rule_test:
      - {alertname: ShardwrightHttpsCertificateAboutToExpire, eval_time: 59m}
      - alertname: ShardwrightHttpsCertificateAboutToExpire
        eval_time: 80m
        exp_alerts:
          - exp_labels: {job: shardwright, severity: page}
            exp_annotations:
              summary: "Clients will refuse a server's certificate within 7 days, or do already."
              runbook: docs/runbooks/certificates.md#certificates-are-expiring
      - alertname: ShardwrightCertificateExpiring
        eval_time: 59m
        exp_alerts:
          - exp_labels: {job: shardwright, certificate: https, severity: ticket}
            exp_annotations:
              summary: "A server's https certificate has less than 60 days left."
              runbook: docs/runbooks/certificates.md#certificates-are-expiring

  - name: an encoder moves to another server and later stops; another token writes once
    interval: 1m
    input_series:
      - {series: 'shardwright_ingest_last_write_timestamp_seconds{job="shardwright", server="0", bucket="video", input="A"}', values: 0+60x5 300x40}
      - {series: 'shardwright_ingest_last_write_timestamp_seconds{job="shardwright", server="1", bucket="video", input="A"}', values: _x6 360+60x4 600x35}
      - {series: 'shardwright_ingest_last_write_timestamp_seconds{job="shardwright", server="0", bucket="video", input="B"}', values: 0x45}
    alert_rule_test:
      - {alertname: ShardwrightEncoderStopped, eval_time: 10m}
      - alertname: ShardwrightEncoderStopped
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: shardwright, bucket: video, input: A, severity: ticket}
            exp_annotations:
              summary: "The token A has stopped writing to video."
              runbook: docs/runbooks/customers.md#an-encoder-has-stopped
      - {alertname: ShardwrightEncoderStopped, eval_time: 30m}

  - name: after ten minutes a spool and a quota fill, a mirror dies, and a backup fails
    interval: 1m
    input_series:
      - {series: 'shardwright_front_spool_bytes{job="front", instance="f"}', values: 10x9 60x9}
      - {series: 'shardwright_front_spool_limit_bytes{job="front", instance="f"}', values: 100x19}
      - {series: 'shardwright_front_failed_writes_total{job="front", instance="f"}', values: 0x9 0+1x9}
      - {series: 'shardwright_bucket_quota_used_ratio{job="shardwright", server="0", bucket="video"}', values: 0.5x9 0.95x9}
      - {series: 'shardwright_mirror_lag_seconds{job="mirror", instance="m"}', values: 1x9 stale}
      - {series: 'up{job="mirror", instance="m"}', values: 1x9 0x9}
      - {series: 'shardwright_backup_lag_seconds{job="backup", instance="b"}', values: 10x9 3601+60x9}
    alert_rule_test:
      - {alertname: ShardwrightFrontSpoolFilling, eval_time: 9m}
      - {alertname: ShardwrightFrontLosingWrites, eval_time: 9m}
      - {alertname: ShardwrightQuotaNearlyUsed, eval_time: 9m}
      - {alertname: ShardwrightMirrorBehind, eval_time: 9m}
      - {alertname: ShardwrightBackupBehind, eval_time: 9m}
      - alertname: ShardwrightFrontSpoolFilling
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: front, instance: f, severity: page}
            exp_annotations:
              summary: "The front f takes writes faster than the servers store them."
              runbook: docs/runbooks/customers.md#the-spool-of-a-front-is-filling
      - alertname: ShardwrightFrontLosingWrites
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: front, instance: f, severity: ticket}
            exp_annotations:
              summary: "Writes through the front f were refused or given up."
              runbook: docs/runbooks/customers.md#a-front-has-failed-writes
      - alertname: ShardwrightQuotaNearlyUsed
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: shardwright, bucket: video, severity: ticket}
            exp_annotations:
              summary: "The bucket video has used 95% of its quota."
              runbook: docs/runbooks/customers.md#a-quota-is-nearly-used
      - alertname: ShardwrightMirrorBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: mirror, instance: m, severity: ticket}
            exp_annotations:
              summary: "The mirror m is over two minutes behind, or does not run."
              runbook: docs/runbooks/customers.md#a-mirror-or-a-backup-is-behind
      - alertname: ShardwrightBackupBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: backup, instance: b, severity: ticket}
            exp_annotations:
              summary: "The backup b is over an hour behind, or does not run."
              runbook: docs/runbooks/customers.md#a-mirror-or-a-backup-is-behind
