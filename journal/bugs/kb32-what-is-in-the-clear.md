# What is in the clear (KB32)

**Known** from the documents: no TLS, mail that is not sealed on its own disk, and no forward secrecy between the ends.

**Checked** on one real process with the default settings and a umask of 0. The API listened on loopback only. Without the token, only the page's own files and `/healthz` answered among seven paths, and neither had mail or the token.
No file of the node or the authority was open to another user. A letter's text was in the node's own log, and not in what it logs, nor was the token.

**Not changed.** What is left takes the node's own user, root, the disk in hand, a stolen key, or a setting that warns of it. A local user who takes the API's port while the node is off would be sent the token by the next command; that is only reasoned.
Each cure is a new feature: TLS, a passphrase at each start, or a ratchet.
