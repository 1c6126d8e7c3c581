# F66, KJ7: a restored node never hears its newer friend

**Found by** a tester: `kj7_restored_node_never_hears_its_radio_friend`. Delivered letters stayed missing, with no warning.

**Cause.** A friend's call went only to a known address, and only if it fitted one frame.

**Fix.** A keeper also calls each friend that has no link through the mesh, once a minute. The proof follows a `Stale` frame, where earlier releases skip it.

**Left.** The node may open before the call comes, and the mail then comes late. A list of holders that is longer than a datagram is not sent. A friend whose only path is the narrow link itself is still not heard.

**Test.** `TestARestoredNodeHearsANewerFriendThroughTheMesh`. **Cost.** A look-up and a datagram each minute for each absent friend.
