# On a full disk, `cluster go-on` hung and failed, although the voter had obeyed

**Found by** a model, as a tester of disk faults.

**How it showed.** A power cut left a bare majority, and another program had filled one voter's disk. The command waited for 60 s, and exited with 1.

**The cause.** The answer is a file with text, which needs a free block. Without one the voter removed the word. The command took that for a restart, and gave the word again.

**The fix.** A voter that cannot write the text renames the empty word to the answer's name, which needs no block. The command removes such a file when it reads it, and before it gives the word, so no old answer counts.
The text is still tried first, since the last release's command and voters know only that.

**The cost.** None. A file system that refuses even an empty file still cannot take the word, and the command says so at once.

**The test.** `a_voter_with_a_full_disk_answers_the_command_to_go_on`.
