# A letter that may have lost its stand-in says so

## The problem

A letter leaves once a friend has the note of its era, and is shown once a friend has its verdict. Mail must also flow while disks take no writes, so each of those had a stand-in:

| What cannot write | What stood in |
|---|---|
| The sender's friends | Its own disk |
| The sender's disk | A *departure* at every friend |
| The destination's friends | A blank receipt, in the sender's note |

A stand-in could be lost with no sign. If the other end lost its record too, the letter arrived twice, or was called `expired` though it was read (K15). Seven seeds of the search showed that.

Two histories look the same at every disk that is left. In one, the friend failed, the letter left on the sender's own note and was read, and both ends lost their disks.
In the other, the friend only restarted, and the letter never left. So the only true answer is `unknown`, and the work is to give it seldom.

## The rule

1. A friend is *steady* from when its node says that friends have a copy or mark of all, until it restarts or says that it can store nothing. That lives in its memory, as it must.
2. A catch-up that hears an unsteady friend, or is in doubt, is *blind*. The term records the last such one.
3. A letter from before that is an *orphan*. It counts as having left in the earliest era that it can have had, as letters did after a doubt. That covers a destination which has lost history, whatever it runs.
4. An orphan's requests give its age and first number. A destination that has had a blind catch-up in this era treats it as showing an old blank receipt, unless it is younger than that, or an earlier letter has been taken since.
5. A letter that an alert writes after the catch-up is as old as the alert, and so is a bar.
6. Departures are gone. A node whose disk takes no writes sends nothing until it is mended, and its status says so.

**The upgrade.** A friend on 891f273 is never steady, and that release's catch-ups count as blind. A departure that it left at a friend closes the node for one blind catch-up, which also replaces the list.
To turn departures into notes would have kept half of their code for a rare case. The price is that this catch-up needs all friends.

## Options

The first four figures are from prototypes. All are from the simulator.

| Option | Result |
|---|---|
| No stand-ins: always wait | 20 node tests fail. A read-only hub stops its street's mail. |
| Every catch-up is in doubt | `unknown` rises from 229 to 334 in 300 seeds, and one double stays. |
| Doubt whenever a friend has restarted | 16 node tests fail, as one lost disk after a blackout makes all mail under way `unknown`. |
| After any catch-up, all letters may have left | 10 node tests fail. |
| Only the destination judges orphans | It does nothing for a destination on 891f273, or one with new keys. |
| The rule above | None of the seven seeds gives a wrong answer. |

On 500 seeds from 500000000 for each aim, `unknown` went as follows. Only `friends` has restores, so its column shows [that rule](bugs/k11-a-restore-is-in-doubt.md) too.

| | `disks` | `alerts` | `history` | `friends` |
|---|---|---|---|---|
| Accepted, about | 33,000 | 14,000 | 52,900 | 54,400 |
| Before | 286 | 246 | 36 | 143 |
| After | 351 | 281 | 37 | 164 |

## What went wrong on the way

- The prototype made a friend steady at its next good write. But the notes may be behind that write. `without/steady-when-copied` gives a false `expired`.
- It also let a letter with a receipt be no orphan. A destination whose friends still fail gives a new one, which would hide the lost one.
- The model found what nobody had thought of: an orphan believed a refusal that had been on its way since before the era in which it left. It now believes only a destination that has just answered (`without/orphan-asks-again`).
- A note that was confirmed during a cut let its letter leave as the link returned, ahead of its copy, with every friend steady. The node's own disk now stands in only while no friend can write.
- The word to a friend first asked for a reply at once. That alone made five nodes on one channel of 5.5 kbit/s late. It now goes with the ordinary acknowledgement, and costs no write.
- Six tests had a letter come back on a disk after its only friend had restarted, and wanted `expired` or a new place for it. That letter may have been read, so it is now `unknown`. The tests cut the friend off instead, and a new one plays both histories.
- A piece that left before its receipt and is held up past the destination's loss looked like a limit. It is none, since each piece goes by the clock of one boot. A late cancel has no clock, so a refusal that is younger than an old receipt now gives `unknown`.
- That rule was at first only the destination's, for requests that show the receipt. But the answer to the late cancel itself still said `refused`, and the sender believed it (`without/refusal-names-term`).
  Such an answer now names the refusal, and the sender compares the terms too. So both ends must be upgraded for it.
- The rule also holds for the receipt that an orphan may have lost, and that has a price. A destination once had a blind catch-up, refuses a letter and takes a later one, and the sender then has a blind catch-up too.
  The letter is `unknown`, where it was `expired`. Only the destination's last can show that the letter is younger than its loss, and that has moved on.
  To believe the refusal would be false after a late cancel, and to store more would only make a true `unknown` after two lost disks definite. So it stays.

## Silence is no failure

At first a node also acted alone once its friends in reach had been silent for 22 s, since one that relays without its store says nothing. But a friend that is steady
looks the same if every frame about copies is lost. No catch-up was then blind, and with scripted friends an orphan was taken twice.
The model never allowed that: there a node acts only behind an unsteady friend. So the code was wrong, and not the rules. `without/alone-behind-unsteady*` now give the double, one for each end.

**The rule: a node acts alone only while it knows that some friend is unsteady.** Only the node itself can make a friend steady, so that knowledge cannot go stale. It comes from the friend's answer, from
a reply with no room, or from the link's handshake, in which a program with no store says so and 891f273 says nothing. Behind a steady friend that is merely silent, mail waits, and the status names the remedy.

| Other options (reasoned) | Why not |
|---|---|
| A friend that relays and hears nothing of copies becomes unsteady | Only two friends get a batch, so a third hears nothing for a minute anyway. It would need probes. |
| Mail that leaves alone has a mark, which makes its first relay unsteady | A destination reads a letter without sending anything. |
| A new session of the link makes the friend unsteady | Every storm would make catch-ups blind. |
| The program with no store answers questions | It has no keys for datagrams, and 891f273 would still be silent. |

Two more cases came out of listing who is silent, and who is asked:

- A keeper that could not erase the copies of a friend's old keys never answered the new ones. Their mail had flowed after 22 s, and would now have stopped. It answers that it has nothing and no room.
- A friend that never stored a batch and then dropped the node did not make a catch-up blind, though it may be the one that could not write. It does now.

No fault of the simulator has ever kept copies from a friend while mail passed. A link that loses packets over 500 bytes sends them in parts, and at 120 bytes no mail passes either.
