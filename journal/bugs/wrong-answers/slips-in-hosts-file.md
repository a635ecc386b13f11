# Commands took slips in a hosts file, and ignored the cluster's variable

**How it showed.** `zone=east` and `zone=East` counted as two zones, so a layout that one zone's loss would stop passed the check. `10.0.1.1,`, `root@10.0.1.1` and `10.0.3.300` passed as hosts.
`cluster add-set` and `clone` ignored `SHARDWRIGHT_CLUSTER`, and acted on `shardwright-data`. `token create --help` offered rights that no token can have.

**Cause.** A host was whatever had no colon or slash, and labels were compared as bytes. Six commands each declared their own `--dir`, and tokens shared the keys' list of rights.

**Fix.** A new host must be an IP address or a DNS name, by `rustls-pki-types`. A zone, rack or address that is spelled in two ways is refused, also against those that the cluster has.
Folding the case would have been a guess, since `rack=a` and `rack=A` may be two racks. Existing configurations are read as before, so no server stops at an upgrade.
The commands for an existing cluster share one option. `cluster up` and `init` make clusters, so a variable that names production must not redirect them.

**Tests.** `every_command_that_takes_hosts_refuses_a_slip_and_writes_nothing`, `every_command_for_an_existing_cluster_finds_it_by_the_variable` and `the_help_for_tokens_offers_only_the_rights_that_they_can_have`.
