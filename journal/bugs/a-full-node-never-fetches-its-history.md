# A full node never fetched its history

- **Found by** a tester: `full_disk_never_fetches_its_history`. 9ca07a8 holds.
- **How it showed.** After a lost disk, a node filled with acknowledged mail while the friend with its history was away. Another program then wrote 1 MB. With the friend back, all mail still got 507.
- **Cause,** by reading. The history is fetched only while there is room, and nothing is trimmed before it has come. Before 6ce40f95, the node gave the history up.
- **Fix.** [92361034 was undone](a-catch-up-fetched-all-before-it-opened.md#undone), at the price of a slow catch-up. The script holds, unchanged.
- **Test.** That script, and `TestASmallDiskIsFreedAfterACatchUpWhileAFriendIsAway`.
- **Second reading.** That tester found the test that 6ce40f95 replaced wrong, as it demanded a loss. Its successors have twice the room and longer waits, so this script keeps the tight case.
