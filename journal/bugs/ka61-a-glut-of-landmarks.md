# A glut of landmarks kept a hub's uplink full (KA61, KA65, KL39)

All figures are from the simulator, one run each.

- **Found by** [earlier work on shared media](../shared-media.md), and not traced. With 64 homes behind a hub's 64 kbit/s, the uplink was still full after 12 minutes. Letters offered after 8 had not all come 3 minutes later.
- **Causes.** The homes' turns end within 10 s, and the first adverts take longer to leave the hub. So 61 to 64 of 65 nodes served, and over 30 stayed. Their news then waited at the hub for longer than they did: up to nine packets in ten were repeats, each with all its extents.
- **Fix.** A node that was elected in its first 5 minutes retires at once if its rank is too high and it sees twice as many landmarks as there should be, and 24 or more. On crowded links, tries of news after the first 20 s carry no extents, and their gaps double up to a minute.
- **Test.** `TestAHubsSlowUplinkClearsAfterItsHomesStartTogether`. The uplink is now full for 2 to 4 minutes. 64 first letters at once then take 44 to 62 s, which is the known issue of shared channels.

| Tried, with buffers of 1 and 5 s | Minutes full |
|---|---|
| Doubling gaps alone, or empty repeats alone | Over 9, over 9 |
| Both | 7, over 9 |
| Retiring alone | Over 7, 2 |
| All three | 4, 2 |
| Those, and turns that stretch on crowded links | 4, 1 |

Those trials shortened the third try already. The last was left out, as it would delay the first landmark of every small town on a slow channel.

**Cost.** Made-up landmarks can retire a landmark in the 5 minutes after the start in which it was elected. Made a little earlier, they would have kept it from serving.

**Left (KA65, KL39).** A line of 400 still elects 128. It keeps 51 in place of 73, but has not settled after 90 s either way. A line of 200 with hops of 60 ms now settles in 80 s.
`TestALongLineElectsNoLandmarkThatMustRetire` counted at 30 s, and would have passed. It now takes the most of each second, and is still expected to fail. 40,000 nodes were not played.
