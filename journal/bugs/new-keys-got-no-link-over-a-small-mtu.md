# New keys got no link over a small MTU

- **Found by** a tester (a model), on real processes: `new_keys_get_no_link_over_a_small_mtu`.
- **Showed as** a link that stayed down after the steps for a stolen node, on a UDP path with an MTU of 200. The friend never heard the notice.
- **Cause:** notices had got a date of 72 bytes. It was left out only by the transport's MTU, which for UDP says nothing of the path.
- **Fix:** over UDP the notice goes twice, the second time without its date.
- **Cost:** one more packet with each repeated dial of a node that has had new keys.
- **Test:** `TestADatedNoticeAlsoGoesInAFormThatANarrowPathTakes`.
