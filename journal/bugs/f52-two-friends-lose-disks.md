# F52: mail between two friends that both lose disks is unknown, though it never left

Home, the clinic, north and south are all friends. The clinic is off, home accepts letters for it, and north and south copy them. Home and the clinic then lose their disks. It is a limit.

| | One history | The other |
|---|---|---|
| Home | goes off. | is cut off from north and south. |
| The clinic | stays off. | starts, cut off from them too. |
| The letters | never leave. | are read. The clinic has the notes, and home the verdicts. |

After the two losses all four disks are the same in both, and north and south have heard the same. To send the letters repeats them in the second, and `expired` is false there.

The second history cannot be forbidden: promise 6 has mail flow inside a piece that is cut off, and each end has a friend up. A design could wait up to 30 s before it relies on the other end alone, but that tells the two apart only for shorter outages.

`TestLimitMailBetweenTwoFriendsThatBothLoseDisksIsUnknown` plays both.
