# The manual

## The problem

At d574af7 the README, the changelog and `docs/` had 48,247 words. Each fix had added its rule, so the pages listed cases
in the code's own words, and a new reader could not find the ideas. The rewrite left about 24,300.

## What was cut, and where it went

| Pages | Words before | After | Where the rest is |
|---|---|---|---|
| mail, design, protocol, store | 19,272 | 5,720, with a new glossary | Rules, timers and byte layouts are with the code, some in new `doc.go` files. |
| guide, install, upgrade, radios | 9,027 | 4,847, with the new pages links and recovery | The commands' fine rules are in `--help`, and the mishaps of a conversion in `internal/migrate/doc.go`. |
| page, couriers, bulletins, people, tokens, forwarding | 5,093 | 2,553 | Wire formats and the page's defences are in their packages. |
| api | 3,156 | 1,749 | `openapi.yaml` is the reference for calls and errors. |
| promises | 2,908 | 1,968 | The limits' rare variants are in `internal/mail/doc.go`. |
| changelog | 2,424 | 1,183 | Small fixes are only in the commits. |

## A new reader

A model that had seen neither the code nor the old pages read `mail.md` alone, and wrote down how mail works. It then
followed the other pages on real processes on loopback, and only then compared its account with the code. That is one
reader, and no person has tried it.

It had the main argument right: numbers, what is copied when, eras, asking first, and what couriers cost. These
things it got wrong or could not follow, and the page now says each:

- It thought that an era always continues if the friends have everything. A restore from a backup always begins a new one.
- It could not see how a failed message blocks nothing, if each message names the one before it. The page had left out
  that the sender chooses that one anew.
- It asked how numbers can rise after a lost disk, and how a node can know that a missing record existed.
- It read "can then forget the message" as if that might be the inbox entry.
- It could not follow four compressed sentences, such as "senders keep that evidence for the destination".
- "Friend" was not defined, nothing led to the glossary or the outcomes, and names of packages looked like settings.

The commands worked as written: joining, invitations, readers, alerts, roll calls, bulletins, people, tokens, couriers,
the API's examples, forwards to a mock webhook and ntfy server, a lost disk with a friend given up, a restore, new keys,
a revocation, WebSocket, and an upgrade from 891f273. It did not try the packages, a browser, email, TLS or a working radio.
It tripped in these places:

| What happened | What was mended |
|---|---|
| `init --listen-ws` on a node that had joined said to take the request to the authority. | It now says that the node has joined, and listens from its next start. |
| An invitation had not arrived after 3 s in a network that had just started, as there was no landmark yet. | The guide says so. |
| `status` has a line `keepers`, a word that the guide no longer used. | The guide has it. |
| The promises said to look for `covered` in the status. Only `--json` shows that. | They say so. |
| An alert's id was not on standard output. | The guide says where it is. |
| A new `voltmesh.toml` said that `listen` and `api` need a restart, though other settings do too. | Its first line says to restart. |

## What shortening had broken

**Cutting a condition makes a limit wider.** The eight promises were intact, but six of the eleven limits had grown.
For example, "while no friend is connected and has room" had become "that no friend has copied yet", which would excuse
losing any confirmed cancel. One comparison with the old text found four: done alone, lost history, a stolen key and
earlier releases. A second found a lost place, which had come to cover any late disk and any friend, and an old image,
as well as smaller conditions in three of the first four. All have their conditions again.

These facts were nowhere any more, and are back: the 45 MiB that a conversion took in one run, building with no network,
the page's limits on a small disk, what it does with a damaged file, when it can miss mail, that a reader can skip an id,
that an answer's letter case does not matter, and that an old folder brings revoked tokens back.

Against 891f273, no command, flag, JSON field, entry of `openapi.yaml` or exported declaration of the client is gone. The
changelog lacked these changes of behaviour: carrying friends' mail by default, 429 for an alert that does not fit,
`unknown` after a restore, an `unknown` that can still change, and `noauto` disks.

All that cost about 425 words. `TestMarkdownLinksResolve` now checks each relative link and anchor, and found none broken.
