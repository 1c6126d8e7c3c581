# A removal was refused and yet saved, and `announce` said too much (O12, O14)

**Found by** the tester `t-operator`, with `refused_removal_removes_the_friend.py` and `announce_hides_a_clash_at_the_new_node.py`.

**O12.** The API saved the change, and then reported the failure of the reload as a refusal. A change that is saved now succeeds. If the rest of the folder
has a mistake, the node makes that one change in memory. `TestARemovalThatIsSavedIsNotRefused` shows it.

**O14.** At the new node, `announce` of its own certificate said that the notice spreads, though only another node can see a clash. It now says so, as does the guide.
The further `--replace` links by the fix for F18.

The new node itself heard nothing, since no friend answered it. The notice that comes with its dials is the same whether the new node sends it or an eavesdropper replays it, so answering that would break S7.
A friend now keeps enough of a link to each clashing key to check a dial's stamp and count, and answers a new one with the other notice. Either key may be a thief's, who then learns that the friend is on, and a notice that every member has.
A key that is merely revoked or replaced still gets nothing. `TestANodeWhoseCertificateClashesIsTold` and `TestOnlyANewDialOfAFriendsClashingKeyIsToldOfTheOther` show it.

The same tester saw SIGHUP kill a node within 10 ms of its start, before any Go program can catch it. The package's unit now restarts the node after that. It was not run under systemd.

**Cost.** None.
