# Nothing cancels an undecided append

**How it showed.** By reading. After a recovery, an append of the survivor's tail stays undecided while absent servers may have its bytes. The tail's later appends wait behind it, and `cluster give-up` is refused.
A put in that state is cancelled by deleting its key, but an append has none.

**Fix.** `cluster give-up --append POSITION --yes` drops that one append. A repeat with its idempotency key is then carried out. If it has been replayed meanwhile, the command says where.

| option | why not |
|---|---|
| A trim past its old position cancels it | Readers trim what they have read as a matter of course, and have not read this one. An acknowledged append would be lost on nobody's word. |
| `give-up` drops all that is undecided | Scripts that run it while servers are still starting would lose writes. |
| Later appends pass it | It breaks their order. |

**Tests.** `an_operator_gives_up_an_append_whose_servers_stay_away`, `only_an_operator_cancels_an_undecided_append_and_the_later_ones_are_then_replayed`.
