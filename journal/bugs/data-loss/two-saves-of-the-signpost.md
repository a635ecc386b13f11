# After a move of the voters, starting servers found damage that was not there

**What holds now.** The two tasks that save the note `voters` take turns (`Server::saving_signpost`).

Once the voters had moved, every server that does not vote saved that note twice at each start: to remember the signpost, and before removing a former voter's files. Both wrote `voters.draft`, and the second rename
found no such file. That counts as damage, so the server restarted itself, into the same race. One did so 296 times in 20 s. With two of three servers in that loop, their set was unreadable.

It was found by restarting real servers after a move. The tests that did so passed, since they wait until a server serves, and it does in the end.
`sets::growth::a_server_that_starts_after_a_move_finds_no_damage` also reads its log.

A name of its own for each draft would also have ended the race. But an older value could then replace a newer one, and crashes would leave drafts behind.
