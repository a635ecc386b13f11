# A panic could travel from server to server with its request

A model that audited the code found it. It knew of no request that causes a panic.

**How it showed.** Any panic aborted a server, and a front or a balancer then sends the same request to the next.

**Cause.** The hook did not tell the HTTP code from that which keeps data.

**Fix.** A panic ends only its connection if it is in that connection's task, and in the HTTP crate or its parsers. Any other still aborts, since the state machine and the disks must not go on after a broken invariant. A request that causes one of those can still stop a set.

A front cannot prevent that. It sees only that a server died with a request open, as it does for every request in a rolling crash, and giving those up would lose segments. Nor would it help: a record that stops the state machine reaches every voter through the log.
No such request is known, so no test can show one.

**Cost.** Soft state of the HTTP crate, such as a count of memory, could be left wrong.

**Test.** `a_panic_is_confined_only_in_a_connection_and_the_others_go_on`, `a_panic_in_any_task_or_thread_ends_the_process`.
