# One bad request made HAProxy drop other encoders' segments

**How it showed.** A model that tested guards and bad input found it. Beside a client that sent `PUT *x`, 100 to 152 segments of 160 were lost.

**Cause.** Writes were handed over on shared HTTP/2 connections, and that request ended its connection.

**Fix.** Clients share no such connection, and a target that is no path gets 400.

**Cost.** One more local connection for each client.

**Test.** `odd_requests_do_what_they_say_and_harm_no_other_write`.
