# Four gaps around a late disk (OC13 to OC16)

**Found by** the tester `t-operator`, on real processes, with the scripts `oc13_` to `oc16_`. In all but OC14, a node opened without its disk, and called a letter on that disk `unknown`.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| OC13 | With no friend a record is safe at once, so nothing counted as uncopied, even after a friend was added. | From each boot, and from any time with no friend, all counts as uncopied until a friend has the last safe mark. | `TestMailThatWasTakenWithNoFriendIsUncopiedUntilOneKnowsOfIt` |
| OC14 | The node fetched its mail into the mount point until the system's disk was full, and the mount then hid those files. | It fetches nothing there if that would take over half of the free space, and waits for the disk. | `TestMailThatWouldFillTheMountPointWaitsForItsDisk` |
| OC15 | A sign that is not empty needed a block, and one that failed was not tried again. | On a full disk the sign gets only its length. One that fails even so is tried every 5 s, and at a stop. | `TestAFullDiskTakesTheSign`, `TestASignThatCouldNotBeWrittenIsTriedAgain` |
| OC16 | The tables were not read if there was no `data/`, as after a restore. | They are. | `TestAListedDiskIsExpectedBeforeThereIsADataFolder` |

**Cost.** A node whose disk is dead, and whose mail is that large, waits until `data.mounted` is deleted. A node with no friends always has a sign.

**What is left of OC14.** The reserve, and mail that took less than half, still lie under the mount until the owner removes them.
