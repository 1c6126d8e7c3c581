# A full person kept her neighbours' mail out

- **Found by** a tester: `full_person_on_an_old_node_shuts_out_her_neighbours`. [A fix](f91-mail-for-a-full-person.md) had caused it.
- **How it showed.** After 64 texts for a full person at a node of 9ca07a8, an urgent one for her neighbour got 429 for all of the 45 s tried.
- **Cause.** Her letters were cancelled only once other mail waited behind them, and at 64 no other was accepted.
- **Fix.** They are also cancelled when they keep other mail out. **Test.** The script.
- **Cost.** Those letters fail early, as they did on 9ca07a8.

## Open, with no attempt yet

The first fix stays, since before it all such mail failed at once.

- `backlog_for_a_full_person_shuts_out_her_neighbours`: letters that have stepped aside still count against the limits for her node.
- `restore_makes_mail_for_a_full_person_unknown`: after a restore, `placeInDoubt` holds for each letter that is aside.
- `full_person_loses_no_such_person_replies`: the reply probably gets the new 429, and waits in memory.
- `outbox_lists_returned_letters_out_of_order`: a letter comes back under a new number.

One of a tester's 25 runs around full inboxes lost 211 delivered letters. Their node was wiped 8 s after its only friend with room. That looks like the last copy, but `covered` was not recorded. Three runs that waited for `covered` were clean, one with the same seed.
