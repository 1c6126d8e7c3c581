# Old formats leave the core

**The problem.** `internal/node` imported the converter of format 1, so every reader of the core met 3,400 lines about a release that few nodes ever ran.

The converter is now `internal/migrate`, and the reader of the old files lies below it. The node takes a `Migration` from its driver, and the test of layers forbids the import.
The simulator's reports and histories of three storms of 100 nodes were the same before and after, byte for byte.

**The plan was to plug it in only where an old store lies.** That cannot work. A node with an empty disk learns only from its friends that they hold copies of format 1, and converted outcomes stay in the log for good.
So the daemon and the simulator always plug it in. A node with no such mail lets go of its archive as it opens, as before.

## What served only peers on 843aa44

| Code | |
|---|---|
| The era's age in a name's record | Deleted. After a loss it had the record signed and copied into every book three more times. The number keeps its scale, since 891f273 divides by it. |
| The keeper's memory of the previous question | Deleted. Its four bytes stay in the answer, as zeros. |
| Fields that are dressed as reports or items which 843aa44 skips | They stay. 891f273 reads exactly those bytes, so they are now simply the format. |
| The cap of 10,000 letters behind an outrun one | It stays, since it also bounds the sender's memory. |
| Clocks that time letters which left without asking | They stay. Such letters are in stores of 843aa44, which must open. |

843aa44 has the same wire version, so it still links. A destination on it can call a letter `unknown` that never left, and nothing at the sender can mend that. The upgrade's steps now say so, and it is no longer listed as a bug of this version.
