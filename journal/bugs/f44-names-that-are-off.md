# F44: mail for names that are off blocked mail for names that are up

**Found by** the tester `mesh`, with `absent_names_block_live_mail`, `mail_for_dead_homes_blocks_live_mail` and `one_dead_name_refuses_others_mail`.

**Causes.**

- The tables of look-ups and of watched names held 4,096, and names that were off renewed their places for ever.
- Each silent name was tried every 4 to 10 s, and looked up as often, whatever their number. Each try was a whole body.
- A new letter stood in one line for turns with all the names of an alert.

**Fix.**

- Neither table has a limit of its own. The outbox bounds both.
- Questions are rationed (`directory/ration.go`), and one that finds its name present is refunded. A client's new letter, names that seem to be up, and the rest each have a ration.
- After three silences, a name is tried only when its look-up has had its turn. While no anchor lists it, the gap grows to 4 minutes, since the tries of many senders filled a bridge too.
- While look-ups stand in line, the node polls its nearest landmark for all of them, at two or three bytes a name (`directory/poll.go`). So a name that returns need not wait its turn.
- Names that a client has written to get every other turn.
- The tries of an alert's names go behind fresh mail, and the turns that a line of silent names has won go with that line.
- Asking before a body leaves, which came with the work on true states, makes each try short.

**Tests.** `TestAnAlertToNamesThatAreOffHoldsUpNoOtherMail` and `TestMailForKnownNamesThatGoOffLeavesTheRadioFree` fail without it, on all three seeds. So does `TestLettersForOneNameThatIsOffLeaveABridgeFree` without the growing gap.
With it, in the simulator, 10,000 names that are off take 0.25 of a radio of 128 kbit/s, both ways together, and those that return have their mail in 9 s.
On real processes, beside an alert to 50,000 names, the slowest letter took 1.6 s.

**Cost.** After a long outage, mail waits for the name to be listed again, as a first letter does. Two new verbs and a flag, which 843aa44 skips. If the nearest landmark is that old, names that return are found only in their turn (see w7-old-landmark.md).
A poll of 50,000 names takes about 25 s of a way of 240 kbit/s or more, by calculation, and longer on a thinner one. So that many on a thin way can still be late.

**[Fixed later](f44-homes-that-return.md).** When 3,500 known homes returned at once behind 128 kbit/s, other letters of the same sender took up to 60 s in the simulator. With 1,500 they took up to 7 s.
The homes' answers fill the way back, and signals carry no marks, so the turns go on growing. Making a name that returns take a turn for its try did not help (52 s), and was not kept.
A late answer should probably count as a mark. `TestHomesThatAllReturnAtOnceHoldUpNoOtherMail` shows it.

**Not chosen.** A landmark that remembers each asker's whole list would need no polls. But its memory would be in its askers' hands, and would go with each restart.
