# Last use of the features

A model that wrote none of them used joining, people, tokens, forwarding, couriers, bulletins and roll calls, from d574af7 on. It followed the manual on real processes on loopback, with the command, curl, the Go client and Chromium at 360 px. It read the code to choose faults.

## What was mended

Each has a test that failed before.

| Fault | Cause | Now |
|---|---|---|
| An office sent 19 roll calls, as for one town each, and lost the first three tallies before anybody had answered. | An alert was finished once it was delivered, and only 16 finished ones stay. | A question stays until its deadline, within the limits on all alerts. |
| A home that only the second question had reached stayed "not reached". Asking again three times gave a home that was off three copies. | Answers counted across a roll call's alerts, but states did not. | A recipient has `reached` and `asking`, over all of them. |
| After a lost disk, **Give up** got 403 on a node that was set up from its page. | It needed `admin`, which the Wi-Fi ignores. | `friends` allows it. That right could already remove the friend. |
| `outbox` said "Nothing is waiting" while a person's mail waited. | The owner's list leaves people's mail out. | It names those people. |
| A tally's CSV was refused as a list, if its names had no digits. | "Safe" could be a node, and the first column was only called `name`. | It is called `node`. |
| The page's backup restored a node with no listener for the Wi-Fi. | It was sealed before that setting was saved. | It has the setting. |
| No command said that a person's inbox was full. | Only the API had the figure. | `person list` says so. |
| Forwarded mail for an unknown person looked like the owner's. | The title had only the sender. | It has the person too. |

For the second, giving a recipient the later letter's state was rejected: the alert's counts and `cancel --wait` would no longer be about its own letters.

## What is left

- A letter for a person whose inbox is full is `unconfirmed` long before its deadline, and then `expired`. Its sender's node has cancelled it, and does not say why.
- A node that was set up from its page still needs the command for people, tokens, bulletins, a later backup and a restore. HTTP and the Go client can add a person, but cannot make her token.
- An email or a notification of a roll call lacks its choices.

## One person's mail

Nine random runs of over three minutes had five nodes, three people's names and three webhooks that refused a tenth of their calls. One of two senders asked for couriers.
They had 4,847 letters, 155 removals of a person, 192 kills, 30 lost disks, 36 old disks and 33 restores. Six runs also paused both friends, 44 times. Inboxes, conversations, outboxes and outcomes were read with present and removed people's tokens.
Nobody got another's mail, no inbox had a double, and no acknowledged letter came back.

The check was wrong twice, in one way. The first holder of a name gets a letter that was written before she was added, if it arrives afterwards. That first looked like a leak.
In one run it looked like 11 losses, as she was removed 0.2 s later. The replies to other names showed that the mail had come just then.

Files of requests and of certificates gave the same result in all 64 saved forms that were not empty.

## Targets

All but the couriers' are from real processes, on four cores of a machine whose other cores and disk were busy.

| Target | Found |
|---|---|
| 200 people: p99 under 300 ms, in under 32 MiB | 26.5 to 29.1 MiB. p99 was 23, 27 and 31 ms while a probe's syncs took at most 11 ms, and 184, 209 and 269 when one took 125 to 175. Three earlier runs, beside builds and with no probe, gave 32, **312 and 4,132**, which were not traced. |
| An urgent alert is no slower | To 199 homes of a calm coast: 0.45 to 0.60 s against 0.54 to 0.67. From a home with slower links: 0.76 to 0.84 against 0.74 to 1.09. With 2,500 bytes: 1.41 to 1.52 against 1.30 to 1.69. All answers were counted within 0.9 s. |
| Couriers within a day, by paths, at 40,000 (seed 5521) | 7.4% with none, 17.9% with friends, 40.1% with one named and 48.9% with four. The ceiling is 66.4%. |
| The same for 400 simulated nodes, half the towns dark (seed 5522) | 13.3%, 41.7% and 48.3% with one named, each within 0.4 of what paths give. The ceiling is 79.7%. |
| A storm of 200 with a third on WebSocket (seed 7732, one run each) | No violation. p99 was 382 ms, and 302 with UDP alone. |
| UDP is no slower than at 891f273 | Relaying 300 bytes took 16.6 to 18.7 µs against 14.9 to 16.9, and 900 bytes 19.1 to 19.7 against 19.8 to 22.4. |
| A radio of 1 kbit/s | Idle, 0.55% of the channel. A letter of 12 bytes, **870 bytes**. |

## Times

These are ms at a34c2cf, on three nodes that are all friends. Most are medians of 3 to 18 runs, with the three ways in turn. Those with a star are of one run. HTTP's answers are not decoded, and the command takes about 10 ms to start.

| | Command | HTTP | Go client |
|---|---|---|---|
| Send 17 bytes; 61 kB | 14; 26 | 4; 13 | 4; 14 |
| The same, until delivered | 19; 33 | 8; 25 | 8; 25 |
| Send them, asking for couriers | 13; 28 | 4; 15 | 4; 13 |
| A batch of 3; 250 | | 4; 64 | 5; 65 |
| Inbox of 3; 30,000; 700 of 61 kB | 12; 640; 970 | 1; 290; 240 | 1; 520; 770 |
| A message's state | 10 | 0.5 | 0.4 |
| Outbox of 6,000; cancel one | 220; 22 | 49; 1 | 66; 1 |
| Start a roll call of 2; 902\*; 23,002\* | 250; 370; 16,100 | 6; 23; 360 | 8; 19; 330 |
| Its tally | 13; 15; 110 | 1; 2; 39 | 1; 5; 86 |
| Its CSV | 12; 18; 120 | 1; 1; 17 | |
| A bulletin of 9 bytes; 990; read 18 | 19; 19; 11 | 4; 6; 1 | 4; 7; 1 |
| Add a person to few; to 940; list those | 24; 67; 17 | 3; 4; 3 | 2; 12; 5 |
| Add a token to few; to 900 | 15; 43 | | |
| One of 30 readers reads and frees 3; 20,000 | 31; 600 | | 7; 330 |
| Invite; list 60 | 17; 16 | 5; 1 | 6; 1 |
| Enrol 3\*; 7,300\*; 40,000\* | 30; 3,300; 15,300 | | |

Couriers had a photo and three texts 10.5 s after the offer, and brought them 2.5 s after the destination started.

Two gaps were mended:

- **`cancel` of mail to a name that was never found took 3,013 ms,** against 1 by HTTP. It waited for a word that could not come, and now takes 22.
- **Enrolling 7,300 took 10.6 to 13.1 s,** for two syncs a certificate, in turn. With one sync of the folder and 8 files at once it took 2.9 to 3.8 s, and with 32, which was kept, 2.2 to 3.2.

Two were left. `send --to-list` prints each name's state, so it waits to learn which names are off, while the alert goes out as early as by HTTP. `inbox --exec` takes 7.5 ms a message, since it stores each acknowledgement before it runs the next command.

## Not tried

A real phone, camera, radio or router; power cuts; several lost disks at once; wrong clocks; over 200 real processes.
