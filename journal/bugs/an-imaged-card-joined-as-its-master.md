# An imaged card joined as its master

- **Found by** the tester of the fixes to disks (`imaged_card_joins_as_its_master_from_the_towns_list`). No release had it.
- **Showed as** a second card that overwrote its own key, joined as the first, and read that home's mail.
- **Cause.** [The key that a renewal sets aside](a-firmware-upgrade-erased-a-waiting-key.md) came back for any text with its certificate, and every home gets the town's whole list. The page's preview did that too.
- **Fix.** Other hardware deletes the key. Otherwise it comes back only at the join, for a text with that one certificate, at a node with no name or the same.
- **Test.** `TestOnlyTheNodeThatAskedGetsBackTheKeyThatARenewalTookAway`. It replaces one that demanded the bug: there another board with another name took the key.
- **Cost.** A router that was upgraded while it waited needs its own certificate, and not the list.
