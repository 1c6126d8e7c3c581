# Friends' writes take turns

**The problem.** Each log was written on a goroutine of its own. One that waits in `fdatasync` takes a thread, and Go never ends a thread. So a node kept as many as it had ever had friends writing at once.
1,280 processes had up to 20,700 threads, of the 32,768 that the kernel allows.

**The rule.** Only a few friends' logs are written at a time. The node's own log takes no turn. A turn ends after 200 ms even if its write has not, so a bad sector under one copy stops no other.

Real processes on four cores: a hub has 30 friends, and `strace` adds 10 ms to each of its syncs. All 30 offer a letter at the same moment, twice a second. Each version ran three times, alternately with the unbounded one.

| Writers | The hub's threads after its start | After the load | 202 after, median | 99th percentile |
|---|---|---|---|---|
| No bound (six runs) | 12 to 14 | 17 to 19 | 33 to 43 ms | 67 to 124 ms |
| 2 | 8 to 9 | 9 | 134 to 148 ms | 239 to 320 ms |
| **4** | 10 | 11 | 46 to 50 ms | 91 to 97 ms |

Two was the first guess, and more than tripled the wait. Four keeps most of the saving for about 8 ms. That is the worst case for turns, since delays by `strace` overlap perfectly and a real card's syncs do not.

On a quick disk there is little to save. Of 120 nodes on four cores, the mean was 7.9 to 8.4 threads with no bound and 7.9 to 8.0 with two writers. The most fell from 11 or 12 to 9 or 10.

`debug.SetMaxThreads` ends the process at its limit. A fixed pool has no time limit, so as many hung writes as workers would stop all copies. Neither was built.
A disk that hangs altogether still gets a thread for each friend, at 20 a second.
