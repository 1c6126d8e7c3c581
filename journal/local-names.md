# Names are found nearby

All figures are from the simulator, one run each. The machine was heavily shared, so none is a timing.

## The problem

A name's homes were chosen by hash. A first letter next door crossed the town's bridge twice, and late look-ups and registrations were
repeated. On `shapes.py thin` at 4,000 nodes, p99 was 37 s with 1,201 late letters. With look-ups at no cost it was 1.8 s with none.

## Two ways of spreading the records

Both start from the same idea. A landmark already knows which nodes it anchors, so its list of them is the address book, and no node signs or
registers an address. The lists take 21 bytes a name and go to every landmark. The records take about 140.

| Storm of 2,000 nodes, 120 s | p50, ms | p99, ms | Control, B/s a link | Directory, KiB a node |
|---|---|---|---|---|
| Nine homes by hash (e73af8b, with the old mail) | 173 | 461 | 142 | 9 |
| Lists everywhere, and records fetched from their nodes (8595e75) | 150 | 557 | 140 | 9 |
| **Lists and records everywhere** (66ea76c) | 127 | 319 | 140 | 22 |

The first way keeps local letters local, but a far one crosses the coast three times. It remains as the fallback while a book fills.

Not built: sharing the records among four landmarks by hash. It needs a second set of neighbours, and the copies travel further, so by
arithmetic it halves the bytes at best. I expected 40,000 records to take over two minutes to reach each landmark. The median one had 94% at 66 s.

## Results

Each cell has e73af8b and then this design, which here also has the new mail. No seed in the table was used for tuning. Runs marked † are from
before the last change under "What went wrong". In those marked ‡ the old figure is from an earlier study, on another seed for the hurricane.

| Scenario | p99, ms | Late letters | Control, B/s | `settle_s` |
|---|---|---|---|---|
| Storm, 5,000 nodes, seed 7711 | 459 → 325 | 0 → 0 | 79 → 83 | 24.5 → 51.5 |
| Hurricane, 5,000, seed 7711 † | 578 → 364 | 0 → 0 | 141 → 153 | 24.5 → 45.5 |
| `social`, 4,000, seed 1 † | 965 → 532 | 0 → 0 | 99 → 111 | 24 → 26 |
| `front`, 4,000, seed 1 † | 744 → 571 | 0 → 0 | 353 → 334 | 25.5 → 46 |
| `slow`, 4,000, seed 1 † | 831 → 366 | 0 → 0 | 206 → 225 | 25 → 34.5 |
| `thin`, 4,000, seed 2 ‡ | 9,140 → 2,064 | 295 → 4 | 759 → 701 | → 75 |
| Hurricane, 40,000, seed 4121 † ‡ | 901 → 565 | 0 → 1 | 332 → 316 | → 66.5 |

With the old mail on both sides, the storm of 5,000 on a tuning seed went from 485 to 368 ms.

Against the same mail with the old directory, `thin` at 2,000 nodes (a tuning seed) went from a p99 of 24,016 ms with 107 late letters to 914 with none.
Starting the traffic while the books were a third full gave 1,499 with none.

- **`thin` at 4,000 still has late letters.** On seed 1 an earlier draft had 149, and sent 209 million adverts. Leaving those out, the directory was about a tenth
  of the bridges' bytes after time 0. The late letters were not traced; the adverts are the suspect.
- **The hurricane of 40,000 had one late letter,** which took 48 s and was not traced. Three packets reached the hop limit in that run. It took 25.1 GiB, and
  35 minutes with up to 16 threads on a machine whose load was 50 to 150. It ran an earlier draft, without the last two changes below, and was not repeated.
- **A cold start takes longer,** since a landmark is not settled until its book is full or 70 s have passed. Names can be found well before that: at 40,000 nodes
  the lists were everywhere after 40 s. Copying before time 0 is not in the control figures. It is about 13 GB over all links at 40,000 nodes.
- **Records cross a thin cut about 1.3 times.** On `thin` at 4,000 the bridges carried 14.6 MB of copies, where once would be about 11.
- A landmark's memory now grows with the network: about 8 MB at 40,000 nodes, by arithmetic. Other nodes keep nothing more.

## What went wrong

| Wrong guess | What happened | Now |
|---|---|---|
| Four neighbours are enough. | Towns were joined by too few ties, and 5,000 records took until 49 s. With eight it was 27 s. | Up to eight. |
| All neighbours should hear all news at once. | With eight, news on `thin`'s bridges reached a third of the bodies' bytes. | Two close ties and the tree's, and only pressing lines hurry. The peak fell to a third. |
| A node is listed while its field reaches its anchor. | A friend on a very long link is reached without its field, and was never listed. 20 of 1,500 search seeds never delivered. | It is listed while the anchor can pass it a packet. |
| A page that came over a link that was not hot is near. | Without slow look-ups to fill the bridge first, far pages got through in a flood's first second. A town took up to 24,000 letters, and did not drain in time. | Its names stop being near once its landmark is 8 nepers further off. It takes 8,500 to 9,300, on six seeds. |
| An answer that comes after its fetch was given up can be dropped. | On 10 kbit/s bridges most were, and were asked for again. | Late answers count, gaps grow with the round trip, and small networks have fewer ties. On three drawn networks the copying on bridges fell to a third, and six late letters to none. |

Pages are not signed, so a member that lies can spoil one. That can stop mail, as false voltages can, but gives no wrong key. Signing them
needs landmarks to be tied to certificates first.
