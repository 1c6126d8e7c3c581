# A full link heated slowly

`TestManyQuietNamesLeaveAHotLinkWhichThenSettles` failed once urgent adverts were answered again. They were not the cause. With the load begun at eight moments,
the link stayed over 90% full for 6 to 7 s in all eight with them, and in seven without.

A node sends less into a link as soon as its queue passes 30 ms. So a link that is offered twice its rate shows a use of 1 and hardly a queue, and its price rose by a third of a neper a second.
Use beyond 95% now counts seven times. The link is then that full for 5 to 6 s.

| Simulator, single runs | Before | After |
|---|---|---|
| Many writers across four bridges, rising to 950 a second: p99 of the whole run, seeds 73001; 73002 | 808; 1,539 | 976; 1,119 |
| Its control bytes a second | 175; 164 | 203; 182 |
| The rate that it holds | 878; 688 | 774; 688 |
| Load 40 at 1,000 nodes, seed 73003: p99; control bytes | 550; 51 | 550; 60 |

So it costs about a seventh more control traffic near the limit, and has no clear effect on p99. The first seed loses one step of its ramp, which had held by 11 ms.
