# Secrets of cards that are imaged from one install

**Problem.** The package made its setup code as it was installed, and the service its key for TLS. Every card that was imaged afterwards had both, so one home's link claimed any other. A name that had been typed added the node's key and `api.token`.

| Option | Why not |
|---|---|
| Make them at the first start, and not at the install | The package starts the service, so an image of a running system has them all the same. |
| Make them at each boot | A volunteer prints the link, and carries the box to a home that has no terminal. |
| Go by `/etc/machine-id` alone | Images often carry that too, and OpenWrt has none. |
| **Keep marks of the place where they were made** | Chosen. |

The marks are the board's serial number, the card's own id, the makers' addresses of network adapters, the machine's id, and the inode and birth of the marks' file and its folder. The secrets are made anew if any kind differs,
or if there is hardware and none of it was seen before, as after a build in a chroot. A false alarm costs a new link, and a new request if the node was waiting for its certificate.

A key that has joined, or was restored, is never touched: people do prepare a folder on one machine for another. A block copy on hardware that shows none of these marks cannot be told from a reboot.
The marks were tested with made-up `/sys` trees, and copies with real processes. No real board was tried.
