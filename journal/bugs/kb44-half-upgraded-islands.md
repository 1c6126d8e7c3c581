# A half-upgraded town falls into islands (KB44)

**Known** from the documents. It does not happen from 843aa44, which has this version's wire format. `TestMailFlowsBesideTheLastRelease` holds that with the real program.

It stays open for e73af8b and 245135b, which speak wire versions 1 and 2. Those programs drop every packet of another version, so only the new node could give way. It would have to carry each old
version's links, field, directory and relaying, and for the first its mail and keepers too, with the bugs that have been fixed since. That is possible, and was not tried: it is two more
nodes inside the node, for the days of one upgrade.

Stopping the deadlines instead would let stale news arrive, which is worse. No answer is wrong meanwhile: the status says why a link is down, and a letter that runs out is `unconfirmed` and then `expired`.

`TestMailFlowsBesideEarlierReleases` shows it with 245135b, and is expected to fail.
