# A friend's old disk made new letters `unknown`

- **Found by** the fault search: seeds 82006721, 83103304 and 83104550 of `--aim mail`, and 92100094 of `--aim limits` at ce7efb4. (D5, D6)
- **How it showed.** A node and a friend lose their disks, and the node begins a new era. Later the friend is put back from a copy that has the node's old batches.
  A letter that the node had accepted since, and that had never left, became `unknown`. So did one that was on its way to the node.
- **Cause.** The old batches make the node catch up, so as to keep them. The friend admits a loss, which put that catch-up in doubt and began yet another era. But nothing spoke against the node's own disk.
- **Fix.** If the only sign is a batch from before the present era, a friend's loss is no doubt, unless some answer shows that this era lacks something (`Log.eraLacks`). Nor is a gap in the old stretch.
  The upgrade's catch-up already had that rule. The node's state says so too, since seed 82006721 restarts it meanwhile.
- **Tests.** `TestAFriendsOldDiskMakesNoLaterLetterUnknown`, for either end, and `...ThoughTheNodeRestarts` failed before.
- **Cost.** One more field in the state, while such a catch-up lasts. The rule is not in the model, where a friend's disk is never old.
