# Starting in containers

**What holds now.** A [Compose file and a StatefulSet](../../docs/containers.md) run `format` before every start, with an option that makes it act only at the cluster's birth.

## The problem

Engines repeat every step at every start. But voters that are formatted again after losing their disks are an empty cluster under the old name, which answers 404. An empty volume cannot show which case it is, and the image has no shell.

| option | verdict |
|---|---|
| A server formats itself if all its peers are empty | That is the very loss. |
| It does so within an hour of `cluster init` | It rests on a clock, and trials lose their volumes within that hour. |
| `cluster bootstrap`, sent to empty servers | Safe, but a server needs a new state and a request that it trusts without a catalog. Compose would still have to remember having sent it. |
| Kubernetes Jobs that format the volumes | Finished pods do not repel each other, so local volumes could all be bound to one machine. |
| **Remember it outside the data** | Chosen. With `--once` that is the stub that `format` already leaves beside the configuration. A Secret is read-only, so there `--only-if` looks for a file that exists only during the founding. |

**Cost.** In both files every container can read all three servers' keys.

**Test.** `the_commands_of_the_compose_file_found_one_cluster_and_never_another`, and `so_do_those_of_the_stateful_set`.

## The package and the image, run by hand

The tests build the package and the image, and check their contents. These were run by hand, on Debian 12 for x86-64:

- **The package and the unit,** under systemd 252 as process 1 of a Podman container, as one server of three: installing, enabling, writing and reading over HTTPS, a rotation of the CA, the restart after `kill -9`,
  installing again without a restart, stopping and purging. Later, in four such containers: a rolling restart, a renewal, and the runbooks for a lost disk, a dead machine and a lost first set.
- **The image,** under Podman 4.3 and runc, as three servers with a read-only root and no capabilities: formatting, writing, stopping one, reading, and starting it again. They shared one private network, and had named volumes.
  Later, with `--network host` and [the documented mounts](../../docs/containers.md#the-image): the restart after `kill -9`.

Not tried: a machine that boots with the unit, Docker, Kubernetes, crun (which does not support that machine's hybrid cgroups), and ARM. That machine allowed no more than 20,000 open files,
so both ran with that limit or a lower one, and not with the unit's `LimitNOFILE`.

## A StatefulSet for each server

The `restricted` policy refused the pods for lack of a `seccompProfile`, and each mounted all three servers' private keys. A StatefulSet's pods share one template, and so one Secret.
`subPathExpr` would have shown a container only its own files, but every machine would still have held all the keys, and such a mount never sees a renewed certificate. So each server has
its own StatefulSet and Secret, and YAML's anchors keep the rest in one place.

`create` was run against the API server, controllers and scheduler of Kubernetes 1.34.3, with `restricted` enforced, and with five nodes that existed only as objects: three in one zone, and one in
each of two others. The pods were admitted, and placed one in each zone. The spread is a preference, since `DoNotSchedule` places nothing on nodes that have no zone.
