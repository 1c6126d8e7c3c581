# First use of people and couriers

A model that wrote none of these features used them on real processes on loopback, at a2ac5b2: people, roll calls, photos, couriers, forwarding, ntfy's stream and a KISS link.
The steps came from the docs. It also read the code for people and tallies, to choose faults. The main question was whether one person can get, cancel or free another's mail.

## What was found

**A new person got the mail of the last one with her name, after one lost disk.** With all friends off, the owner removed ana and added a new ana. Both were confirmed, with no copy.
The disk was lost, and the first ana came back from the friends. The new token got 401, `person add` advised `person renew`, and that token read the first one's inbox.

| Option | Verdict |
|---|---|
| `renew` compares the old token's tray | Not built: no backup has the tokens, so it fails after a restore. |
| A removal waits for a friend | Not built: nobody could be shut out in a blackout. |
| A name is given again only once its removal is Safe | Chosen. In a blackout the newcomer takes another name. |

A lost disk can still undo a removal that no friend had. Her token stays revoked, and nobody else has had the name.

**One full tray stopped all of a sender's carried mail.** A pouch had a letter for ana, whose 4 MiB were full, then one for bob, then the answer "Help" to a roll call.
After two turns of each end nothing had come, and the tally said "not answered". Only the sender can cancel ana's letter, and only a direct answer told it to.
The receipt now does too, and the rest came 5 s into the second turn. That second trip is a known issue: to save it, the destination would have to refuse a letter by itself, which changes mail's rules.

**The reply that there is no such person keeps later mail from couriers.** A carried letter for a mistyped person made the shelter queue a plain reply to a home that was off.
Ana's letter to that home then had `no_courier: "turn"`. This is a known issue. Sending the reply by couriers would tell them whom the node writes to, which its owner has not chosen.
One person's plain letter does the same to another's, as order is kept between nodes. The docs now say so.

Smaller faults, all mended:

- The owner's `inbox --follow --exec` locked out `inbox --person ana --ack`.
- `voltmesh inbox` printed a photo as escapes. It now names it, except with `--ack`, where the output is the last copy.
- `person add` advised `person renew` for any refusal, also for the 1,001st person.
- The page gave the old pace of urgent alerts.
- One known issue's test called `Parallel` twice, which would have ended the report of known issues with a panic.
- The docs did not say that 891f273 shows a person's letter as her node's, so that a reply goes to the owner. Nor that it shows a question with no choices.
- The docs said that a new holder of a name sees nothing of the last. She does get a reply that is written after the name passed on. That was seen with the reply that there is no such person.

## What held

| Tried | Result |
|---|---|
| Bob used ana's and the owner's ids, cursors, keys, reader names and `?person=`, and erased conversations. Again after a lost disk and a restore. | 403, 404 or only his own mail |
| A name passed on while its mail was at couriers, or at a sender that was then restored | The owner got it |
| An old folder was put back, with the first ana's token | 401 |
| A webhook and an ntfy stream of ana's when the name passed on | Neither got the new one's mail |
| Two people took turns in one Chromium profile at 360 px, with typed and unsent text | Neither saw or sent the other's |
| Mail for a person at 891f273, directly and by couriers | Never shown; `expired`; later mail came |
| A tally through changed answers, a plain acknowledgement, `ack-read`, a reader's removal, forwards, kills, a lost disk, a restore and asking again | Right each time |
| A webhook was down while the disk was lost | Each message came once |
| A KISS link through a kill, unplugging and a lost disk | Every message came |

## Times

Single runs of real processes, on four cores of a busy machine.

| Feature | Small | Large |
|---|---|---|
| `person add` | 0.02 s | 0.05 s for the 1,000th; 37 s for all |
| A roll call | `tally` of 6 names, 0.01 s | 40,001 names, nearly all off: accepted in 0.36 s, `tally` in 0.14 s |
| A photo, from choosing it to 202 | 64 by 64 pixels, 0.07 s | 12 megapixels and 1.8 MB, 0.36 s, to 53 kB |
| Couriers | They have it after 10 s, and bring it 0.1 s after the destination starts | 65 kB: 10 s, and 2 s after they restart |
| Forwards to `webhook` and `aiosmtpd` | One message, 0.05 s | 500 in 4.4 s; 20 of 60 kB in 0.5 s |
| KISS at 9,600 bit/s | 20 bytes, 0.6 s; 1,000 bytes, 1.4 s | 60 kB, 83 s, for all of which `send` is silent |

ntfy's server, with its default limits, answered 429 after about 60 messages. The forward kept the rest and warned.

## Not tried

A real phone, its camera or a QR code; a photo with a location; TLS; a real radio or a limit on airtime; named couriers; ntfy's WebSocket; an SMTP outage; full disks; several lost disks; wrong clocks.
