# Code that only served old programs

**Problem.** The project keeps no code just so that old programs run. Towns of 0.6 and 0.7 must still upgrade node by node, and every stored format must open.

| Code | Decision | Why |
|---|---|---|
| Commands that allowed for a running node of 0.5: a token sent with no proof, a forward told by the settings, a roll call's first asking, two missing calls | Deleted | Such a node is told apart by its missing proof, and the error names the remedy. No token goes to an unproved port any more. |
| Links and mail with 0.5 | Kept | Its handshake and its letters have the forms of 0.6, so a node cannot tell the two apart. |
| `Current` in requests and answers | Kept | A node of 0.4 can still reach this one through friends on 0.5 or 0.6. The flag is how its mail is refused. |
| The long forms of requests and answers | Kept | 0.6 and 0.7 send them first. |
| The gossip, digests and link revision of 0.6, and `partial` inside a batch's results | Kept | 0.6 must upgrade node by node, and its Go client takes no other field. |

Three scripts and three tests used the new commands on a running 0.5 to set up or to count. They now use that release's own. `command_refuses_a_node_it_used_to_reach` was an expected failure, and now demands the refusal and its remedy.

**Second reading.** All four scripts were played again.

- Two changed only their set-up, and are as strict.
- `upgrade_skip_takes_all_of_a_forwards_mail` only counts in another way. But the command now stops before it looks at the forward, so on 0.5 this shows just the refusal. With a node of 0.6 or 0.7 in its place, the command takes one message of three, as it should.
- `command_refuses_a_node_it_used_to_reach` has its verdict reversed. So that known issue was not fixed: the case was given up, which the changelog says. The command reaches 0.6 and 0.7 in the same way.
