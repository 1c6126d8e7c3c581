# One limit reserved 32 times the routing table

- **Cause.** Friends' limits are kept apart from the table, since most nodes hear of none. The first that a node heard called a helper which reserves 32 steps ahead, with the whole table as one step.
- **Fix.** The limits take the table's own capacity, at a byte each. `TestAFriendsLimitsTakeAByteEach` checks that.
- **Gain,** in the simulator. Of three hurricanes of 8,000 nodes, one ended with 223 KiB a node, and now with 51. The other two had 43 and 47, and now have 47 and 46.
