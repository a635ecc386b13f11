# Rotating certificates, and expiry without a clock

**What holds now.** A server reloads its certificates while it runs, and trusts every authority in `ca.pem`. `cluster rotate-ca` replaces the authority in three steps, and
`cluster renew` replaces the servers' certificates. These last two years, and a server judges a peer's as of the day when its own was issued. The authority for HTTPS is
constrained to the cluster's names, and lasts ten years. [The manual](../../docs/runbooks/certificates.md#rotating-the-certificate-authority) is the guide.

**The problem.** A server read only the first certificate in `ca.pem`, and only when it started. So the one remedy for a leaked key was to stop the whole cluster. Every certificate was valid until 4096.
The authority that `--https` made could vouch for any name, and people were told to add it to their trust stores.

## What expiry means between servers

Only the last was built; the others were rejected by argument.

| option | why not |
|---|---|
| Check against the clock, as TLS usually does | All certificates are issued on one day, so a forgotten renewal fails every server at once, and only at its next handshake, which may be weeks later during another fault. One bad time source does the same. |
| Short lives, renewed by the cluster itself | The authority's key would have to be on the servers, so one stolen disk would leak it. |
| A date that only raises an alert | The certificate on a discarded disk would work for ever, however often the others were renewed. |
| Check against the issue date of one's own certificate | It limits a leak only if the operator renews. We accept that. |

The issue date is the expiry less the lifetime, so the rule is that two servers accept each other if their dates are at most a lifetime apart. It costs one fixed clock, given to the TLS library.
The danger moves to the renewal: one that is overdue, or made on a machine with a wrong clock, would give the first servers dates at which they refuse the rest. So a new date is never more than
a lifetime after the earliest in use, nor before the latest (`Expiry::next`). Clients do use their clocks, so an expiring HTTPS certificate pages a week ahead.

## Rotation

The files are the operator's to copy, as they are at installation. Sending certificates through Raft would spare that, but would let a leaked key install an authority of its own, and could not
help a cluster without a majority. Each server exports a digest of what it has loaded, and a step waits until all match the directory.

Closing connections when the old authority is removed would drop the frames queued on them, on every link at once. So a server dials anew as soon as its *own* certificate changes, one step earlier, and the
link moves over without losing a frame. By the last step, only a server that was left out, or an intruder, has a connection to close.

A server does not load a certificate of another version. Otherwise a machine that `cluster replace` has shut out, and that shares a directory with its successor, would take the successor's.

The test `a_rotation_under_load_fails_no_request_and_shuts_out_the_old_certificates` runs two sets of three through a rotation and a renewal, half of the servers at a time, with clients that never retry.
In one run, on loopback, none of 7,092 PUTs and GETs failed.

## The authority for HTTPS

Name constraints must be fixed when the certificate is signed, but hosts are added later. Permitting the hosts' parent domain or network would cover a company's other sites. Instead the certificate lists the exact hosts, and
is signed anew with the same key when one is added. The price is that clients need the new file to reach a new host. A kind of name that the constraints omit is unconstrained, so a cluster with only host names
permits the one address 0.0.0.0, and a cluster with only addresses permits the domain `invalid`.

## The package and the image

Both are made by short shell scripts from one binary. `debhelper` was not used, since its scripts restart a service on every upgrade unless told otherwise, and little else of it applies to one program. The image is written directly as
an archive, so building it needs neither an engine nor a registry, and the tests can check it anywhere. `lintian` objects to the binary's symbols, which are kept for backtraces, to the direct calls of `systemctl`, and to a copyright line with no year.

The steps of this mechanism are in [the design](../../docs/design/administration.md#certificates-in-detail).
