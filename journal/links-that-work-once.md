# Links that work once

**Problem.** A link to the page held its token, and a browser's history keeps links. The page refused one that had been signed out in that browser, but the next user could paste it. A handover did not even mark it.
And a person who had signed out could not come back by her paper, as the page had no button to scan.

| Option | Why not |
|---|---|
| Sign out revokes the token | It signs out her own phone and her ntfy app too, kills her paper, and fails when the node is out of reach. |
| No secret in any link: always scan in the page | Every first use takes two scans and the camera's permission, and the owner's link from a terminal could not be clicked. |
| The token in the URL's user name, which histories drop | A page with such a URL cannot make relative requests, and some browsers warn of phishing. This is from memory, and was not tried. |
| A session token for each link | A new kind of token, with its own files, limit and revocation. |
| **A ticket: the token, sealed under a key of the node, traded once** | Chosen. |

A command seals a ticket with no call and no file, so it works while the node is off. A spent ticket is a revoked pass, which the folder and friends already keep. The browser sends a random claim with it, so that a lost answer does not cost the link.
Until it is spent a ticket stands for its token, so a program that took its token from `voltmesh page` goes on working. One ticket serves all of the node's addresses, or the link that could not be reached would stay good in the history.

**The paper has two codes.** Whatever a camera's app opens is in the history, so no single code can both open the page again and be safe. The second is the bare token, which the page scans itself.

**Dropped:** a call by which the page makes a link for another device. Each spent ticket is kept for good, so any guest could have filled the register. The page shows its token instead.

A link that 0c78beb7 has printed stays [a known issue](limits.md#six-that-had-no-proof).

**A wrong guess:** that a spent ticket is like any revoked pass. A revoked token that an old folder lets in stops working once the node has caught up. A ticket that was traded again in that time had given away the token for good, on real processes after a plain restore.
So a node that is catching up trades none. Refusing the link would keep the owner from the page just when she may have to give a friend up, so the page uses the ticket until it can trade it.
