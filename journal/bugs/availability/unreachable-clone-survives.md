# A clone that nobody could dial outlived the original

**How it showed.** A paused server was copied to a machine with another address, and resumed while the copy ran. In four runs of six the original stopped for good. The copy could dial its peers,
but no voter could dial it, so it stayed `recovering (no link to 0 1 2)`, and `status --wait-up` never succeeded.

**Cause.** Peers tell [the earlier of two runs](../data-loss/resumed-server-trusted.md) to stop, and the later only if that does not hear them. Neither rule knew which machine is at the server's address.

**Fix.** A server calls its own address, until it has reached itself there. If another process answers with the same certificate, the caller stops. A machine that its peers have told to stop
serves nothing from then on, but waits 5 s for such a call. If one comes, it restarts instead, as a server with an old disk.

The copy has the later disk, so it calls only if all the others of its set were `up` within the last 10 s. Otherwise the peers decide as before, and the runbook says what to do. So they do if each machine reaches itself.
Silence stops nobody, since a machine behind NAT may not reach itself.

**Cost.** One more handshake at a start, unless the server listens at the very address that its peers dial. One that never reaches itself keeps trying, up to four times a second. A twin that is told to stop takes 5 s longer to exit.

**Test.** `of_two_machines_with_one_id_the_one_at_its_address_goes_on`, and `a_call_to_its_own_address_tells_a_server_from_its_twin`.
