# With one server of three frozen, the balancers lost writes or held them for minutes

**How it showed.** Of 50 writes in the 2.5 s after the freeze, HAProxy gave 503 to 9 if a follower froze, and to 14 if the leader did. nginx left 12 unanswered when the leader froze.

**Cause.** With [quorums that share two voters](../../decisions/quorums.md), the other two stall for 1.1 to 1.5 s, so a balancer leaves out all three. A request that HAProxy had given to a backend then had no server for its next attempt. A loaded machine did the same, since a check must connect within its interval of 0.25 s.
And both programs' last resort could choose the frozen server, and waited 310 s for it.

**Fix.** HAProxy hands such a write over again, and its last resort tries another server after 2 s. Other requests have the running servers as backups. nginx's last resort for an encoder waits 20 s.
A read that the last resort sends to the frozen server still waits for its client's timeout.

**Tests.** “haproxy repeats a request although all servers have since failed their checks” (since removed or renamed), and `a_server_that_wakes_from_a_pause_undoes_no_later_write`.
That one took a wait of 0.5 s as proof that a write had met the paused server, which every write now passes. It asks that server's metrics instead.
