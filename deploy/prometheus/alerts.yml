# "page" means that data or service is at risk now; "ticket" can wait for the morning.
#
# Every server reports its own view of its set. One that is cut off sees all the others as down, so
# the rules go by the best view. An alert is for a set wherever it can be, so that twelve servers
# which fail together raise one alert and not twelve.
groups:
  - name: shardwright-failures
    rules:
      - alert: ShardwrightServersDown
        expr: count by (job, set) (up{job=~"shardwright.*"} == 0) or min by (job, set) (shardwright_set_servers{state="down"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Set {{ $labels.set }} has servers that do not answer: {{ $value }}."
          runbook: docs/runbooks/servers.md#a-server-is-down

      - alert: ShardwrightFewSpareFailures
        # More than half of F is used up, or all of it.
        expr: |
          max by (job, set) (shardwright_set_spare_failures) >= 0
            < on (job, set) (max by (job, set) (sum without (state) (shardwright_set_servers)) - 1) / 4
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Set {{ $labels.set }} can bear only {{ $value }} more failures."
          runbook: docs/runbooks/servers.md#a-server-is-down

      - alert: ShardwrightMajorityLost
        expr: |
          max by (job, set) (shardwright_set_spare_failures) < 0
          or max by (job, set) (up{job=~"shardwright.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Most of the servers of set {{ $labels.set }} are down or recovering."
          runbook: docs/runbooks/servers.md#a-set-has-lost-its-majority

      - alert: ShardwrightDataLost
        expr: max by (job, set) (shardwright_set_lost_packs) > 0
        labels: {severity: page}
        annotations:
          summary: "Set {{ $labels.set }} has packs that cannot be rebuilt: at least {{ $value }}."
          runbook: docs/runbooks/damage.md#values-are-lost

      - alert: ShardwrightDataUnreachable
        expr: min by (job, set) (shardwright_set_unreachable_packs) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Set {{ $labels.set }} has packs that need servers which do not answer: at least {{ $value }}."
          runbook: docs/runbooks/damage.md#values-are-lost

      - alert: ShardwrightHistoryDiverged
        expr: max by (job) (shardwright_history_diverged) == 1
        labels: {severity: page}
        annotations:
          summary: "Two committed histories have met. The cluster has stopped, and an operator must choose one."
          runbook: docs/runbooks/old-disks.md#the-history-has-diverged

      - alert: ShardwrightNoLeader
        expr: max by (job) (shardwright_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No server knows of a leader, so nothing can be read or written."
          runbook: docs/runbooks/servers.md#no-leader

      - alert: ShardwrightLeaderKeepsChanging
        expr: quantile by (job) (0.5, increase(shardwright_elections_total[15m])) > 10
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "There were {{ $value | humanize }} elections in 15 minutes."
          runbook: docs/runbooks/servers.md#no-leader

  - name: shardwright-disks
    rules:
      - alert: ShardwrightDiskLost
        # A server that is starting says 0.
        expr: shardwright_incarnation > min_over_time((shardwright_incarnation > 0)[1h:1m])
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} has lost its disk, and rejoined."
          runbook: docs/runbooks/disks.md#a-disk-is-lost

      - alert: ShardwrightDiskFillingUp
        expr: count by (job, set) (shardwright_disk_free_bytes / shardwright_disk_capacity_bytes < 0.15)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Set {{ $labels.set }} has disks that are over 85% full: {{ $value }}."
          runbook: docs/runbooks/room.md#a-disk-is-full

      - alert: ShardwrightDiskFull
        expr: sum by (job, set) (shardwright_disk_full) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Set {{ $labels.set }} has servers that refuse new shares: {{ $value }}."
          runbook: docs/runbooks/room.md#a-disk-is-full

      - alert: ShardwrightVotersFillingUp
        # A server that has just started knows only the last minutes, so the outlook must last.
        expr: min by (job) (shardwright_index_room_seconds) < 30 * 86400
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: "At the recent rate, a voter has no room for keys in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks/room.md#the-voters-are-filling-up

      - alert: ShardwrightVotersFull
        # Compaction makes a little room now and then, so the refusals come and go at first.
        expr: max by (job, writes) (avg_over_time(shardwright_voters_refusing[5m])) > 0.2
        labels: {severity: page}
        annotations:
          summary: "The voters lack room, so every set refuses {{ $labels.writes }}."
          runbook: docs/runbooks/room.md#the-voters-are-full

      - alert: ShardwrightWaitingForRoom
        expr: shardwright_waiting_for_room > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }} cannot go on until its disk has room."
          runbook: docs/runbooks/room.md#a-server-waits-for-room

      - alert: ShardwrightDamagedShares
        expr: increase(shardwright_damaged_shares_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} has found damaged shares in the last hour."
          runbook: docs/runbooks/damage.md#damaged-shares

      - alert: ShardwrightFaultyMemory
        expr: increase(shardwright_memory_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Bytes have changed in the memory of server {{ $labels.server }} in the last hour."
          runbook: docs/runbooks/damage.md#faulty-memory

      - alert: ShardwrightMiscodedShares
        expr: increase(shardwright_miscoded_reads_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A read through server {{ $labels.server }} has met a miscoded share in the last hour."
          runbook: docs/runbooks/damage.md#a-miscoded-share

      - alert: ShardwrightDriveFailed
        expr: shardwright_drives{state="failed"} > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} has drives that have failed: {{ $value }}."
          runbook: docs/runbooks/disks.md#a-drive-is-dead

      - alert: ShardwrightUnappliedWrites
        expr: shardwright_unapplied_writes > 0
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} has writes that a restart without it has dropped: {{ $value }}."
          runbook: docs/runbooks/old-disks.md#a-restart-has-dropped-writes

      - alert: ShardwrightUnreadableFiles
        expr: shardwright_unreadable_files > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} has files of shares that it cannot read: {{ $value }}."
          runbook: docs/runbooks/damage.md#files-that-cannot-be-read

      - alert: ShardwrightRepairNotKeepingUp
        # Under load a few megabytes are always on their way.
        expr: |
          min_over_time(shardwright_repair_bytes[15m]) > 100e6
            and shardwright_repair_bytes >= shardwright_repair_bytes offset 15m
          or shardwright_recovering == 1 and increase(shardwright_repaired_bytes_total[15m]) == 0
            and min_over_time(shardwright_recovering[15m]) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Repair on server {{ $labels.server }} has gained nothing in 15 minutes."
          runbook: docs/runbooks/load.md#repair-is-not-keeping-up

  - name: shardwright-service
    rules:
      - alert: ShardwrightServerSlow
        expr: avg_over_time(shardwright_slow[10m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} is far slower than its peers, and is being spared."
          runbook: docs/runbooks/load.md#a-server-is-slow

      - alert: ShardwrightOverloaded
        expr: sum by (job) (rate(shardwright_slow_downs_total[2m])) / sum by (job) (rate(shardwright_requests_total{operation!="watch"}[2m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are told to slow down."
          runbook: docs/runbooks/load.md#overload

      - alert: ShardwrightWritesSlow
        # Of the cluster's own part of a write: a request's time includes its client's upload.
        expr: histogram_quantile(0.99, sum by (job, stage, le) (rate(shardwright_write_stage_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.stage }} stage of a write takes {{ $value | humanizeDuration }} at p99."
          runbook: docs/runbooks/load.md#overload

      - alert: ShardwrightCertificateExpiring
        expr: min by (job, certificate) (shardwright_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A server's {{ $labels.certificate }} certificate has less than 60 days left."
          runbook: docs/runbooks/certificates.md#certificates-are-expiring

      - alert: ShardwrightHttpsCertificateAboutToExpire
        # Clients refuse an expired certificate. Servers go on accepting each other's.
        expr: min by (job) (shardwright_certificate_expiry_timestamp_seconds{certificate="https"}) - time() < 7 * 86400
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Clients will refuse a server's certificate within 7 days, or do already."
          runbook: docs/runbooks/certificates.md#certificates-are-expiring

  - name: shardwright-customers
    rules:
      - alert: ShardwrightEncoderStopped
        # Only a token that wrote steadily counts. A stream that has ended as planned fires this too, for some minutes.
        expr: |
          time() - max by (job, bucket, input) (shardwright_ingest_last_write_timestamp_seconds) > 30
            and sum by (job, bucket, input) (changes(shardwright_ingest_last_write_timestamp_seconds[15m])) >= 5
        labels: {severity: ticket}
        annotations:
          summary: "The token {{ $labels.input }} has stopped writing to {{ $labels.bucket }}."
          runbook: docs/runbooks/customers.md#an-encoder-has-stopped

      - alert: ShardwrightFrontSpoolFilling
        expr: shardwright_front_spool_bytes / shardwright_front_spool_limit_bytes > 0.5 or shardwright_front_held_back_writes > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The front {{ $labels.instance }} takes writes faster than the servers store them."
          runbook: docs/runbooks/customers.md#the-spool-of-a-front-is-filling

      - alert: ShardwrightFrontLosingWrites
        expr: increase(shardwright_front_failed_writes_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Writes through the front {{ $labels.instance }} were refused or given up."
          runbook: docs/runbooks/customers.md#a-front-has-failed-writes

      - alert: ShardwrightQuotaNearlyUsed
        expr: max by (job, bucket) (shardwright_bucket_quota_used_ratio) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The bucket {{ $labels.bucket }} has used {{ $value | humanizePercentage }} of its quota."
          runbook: docs/runbooks/customers.md#a-quota-is-nearly-used

      - alert: ShardwrightMirrorBehind
        expr: max by (job, instance) (shardwright_mirror_lag_seconds > 120 or up{job=~"mirror.*"} == 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The mirror {{ $labels.instance }} is over two minutes behind, or does not run."
          runbook: docs/runbooks/customers.md#a-mirror-or-a-backup-is-behind

      - alert: ShardwrightBackupBehind
        expr: max by (job, instance) (shardwright_backup_lag_seconds > 3600 or up{job=~"backup.*"} == 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The backup {{ $labels.instance }} is over an hour behind, or does not run."
          runbook: docs/runbooks/customers.md#a-mirror-or-a-backup-is-behind
