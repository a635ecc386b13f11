# Failing disks under real processes

**What holds now.** The tests with real processes preload one library, `tests/harness/shim.c`, into the unmodified server. It can
stall or fail syncs, fail reads, lose a write, and imitate a small file system. It needs Linux, but no privileges.
[The black-box checker](../../tests/blackbox/PROMISES.md) has a library of its own, so that it stays independent.

The simulator fails disks at will, but not the code between `Disk` and the kernel, nor the way a
process ends. Testing those takes `EIO` and `ENOSPC` in the shipped binary, in a test command that
must run without privileges.

| option | why not |
|---|---|
| Device mapper, or a small tmpfs | Needs root or user namespaces, which containers often lack. |
| `RLIMIT_FSIZE` | Gives `EFBIG`, which is not the error under test. |
| A switch in the server | Then the tested binary is not the shipped one, or ships the switch. |
| The `capacity_bytes` quota | Tested too, but it never makes a write fail. |
| `LD_PRELOAD` alone | Catches `fsync`. But rustix calls `pwritev` and `fstatfs` without the C library. |

So `tests/harness/shim.c` is preloaded, wraps the syncs, and has a seccomp filter turn the
other two calls into a signal whose handler answers them. It works on Linux only, and has been run
only on x86-64.

At first the shim could only refuse every write or none, and all tests passed. One run by hand on
real tmpfs then showed a cluster that [stayed full for ever](../bugs/earlier.md): what matters is a disk with
*some* room left. The shim now also plays a file system of a fixed size.
