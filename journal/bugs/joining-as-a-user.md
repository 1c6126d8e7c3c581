# Joining, tried as its users would

A model that had not written it tried joining from the manual, on real processes, and then read the code and tried what that suggested.
The town had five nodes and one of 891f273, on four cores of a busy machine. Each time is from one run.

## Found and mended

| What happened | Cause | Now |
|---|---|---|
| A home invited a name, swapped cards with it instead, and later removed it. That name accepted, and was a friend again. | A yes outlived the friendship. | A yes ends when its name leaves the friend list. |
| After an invitation to a home that was off, no mail to it got a courier. That could last 7 days. | A letter that has not asked for couriers ends the pouch. | The porter's letters go along with later ones that ask. |
| 891f273's steps, `restore` and then `systemctl start`, would leave no node running. | The new service was active already, and waited for a restart. | Under systemd it ends with status 0, and `restore` waits for that. procd would start it again at once, so elsewhere it still waits. |
| An acceptance that was withdrawn late left a friend on one list. After a lost disk, that node would wait for it. | A talk that had ended heard no more. | The no removes the friend, if that talk added it, it has no link, and the sender does not list this node. |
| Programs saw failures of letters that none of them had sent, and a token that may send could cancel those. | The owner's desk left out only people's letters. | It leaves out the porter's too. |
| A file of 40,000 requests was refused. | It has 10 MB, and the limit was that of the settings, 1 MiB. | The limit is 32 MiB. |
| Two homes that cannot dial each other were told only that they were friends. | | The invitation says that there is no link, and what to do. Refusing private addresses would also refuse homes on one radio network. |
| A home that was set up from its page had no backup. | | Joining with a passphrase gives one. |
| An invitation "did not reach" a name when that was not known. | Every failure had one text. | Only `expired` says so. |

The backup was first a call of its own. Whoever saw the setup code, in a log or on the Wi-Fi, could then have taken the key with no trace.
As the answer to joining it can be had once, and a thief locks the owner out, who notices. The price is that a lost answer loses the backup, which the page says.
A right for tokens was rejected, since those cross the Wi-Fi in the clear for years.

## What held

| Tried | Result |
|---|---|
| 61 ways of saving a list or a table of requests | 58 gave the same certificates, and the 3 with no request were refused. Wrapping, quoting and capitals did no harm. |
| Invitations that were accepted, declined, crossed, repeated, to a name that was off, and to 891f273 | As the manual says. Ordinary mail behind one arrived. |
| A friend list that filled meanwhile | Neither side added the other until there was room. |
| A wiped `data/`; a restore after a removal | Open invitations stayed; the friend did not come back. |
| Inviting with a person's token, or one that may only send | 403 |
| 600 messages to a webhook, through 14 kills, 2 wiped disks, an outage and random 500s | All came, first in order, with 9 repeats. |

| Timed | Took |
|---|---|
| One invitation by the command, curl and the Go client | 26, 8 and 15 ms |
| 64 by the Go client; listing them | 424 ms; 5 ms |
| Enrolling 40,000; the same file again | 74 s, with two syncs for each name; 17 s |

## Left

A card that is added and removed again while the node is stopped leaves a yes standing, since the node sees no change.
The page's backup has no friends, and restoring needs the command. Nothing was run under a real systemd, behind a real NAT, or on a phone.
