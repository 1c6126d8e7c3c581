# A busy relay sends in convoys

**Problem.** One core relayed about 50,000 packets of 900 bytes a second, where the system calls alone allow 116,000 to 139,000, and 241,000 or more with `UDP_SEGMENT`. Sending took 30 to 40% of the node's time, and the ciphers 5 to 9%.

The figures are of `BenchmarkRelay` on real processes, with the node on one core of an otherwise idle machine. Old and new ran in turn, three times each, and the old build twice in each run.

| Option | Thousands a second, 300 bytes | 900 bytes |
|---|---|---|
| One call for each packet | 48 to 60 | 45 to 53 |
| Convoys, after reads of up to 16 | 56 to 64 | 56 to 58 |
| **Convoys, after reads of up to 64** | 64 to 71 | 52 to 62 |

A convoy is packets of one size for one friend, which the kernel takes in one call and cuts apart at the end of its stack. The node makes them only after a read of four datagrams or more, so a quiet one adds no wait.
Longer reads also raised the messages in a commit from 15 to 24 under a flood, and the rate from offer to inbox from 4,500-5,700 a second to 5,600-6,100.

**What failed.** An earlier study found that `sendmmsg` barely moves the floor, since each packet still goes down the stack alone, and that reads of 64 gain nothing without convoys.

**The aim of 120,000 is missed.** The profile is now flat: sending 14%, reading 11%, the links' acknowledgements 12%, the ciphers 9%, and packing and unpacking 8% each. No function has over 6%.

## Part of the miss was the benchmark

Its friends read one datagram a call, and left the node idle for up to 40% of the time, so its bursts were short. They now use the node's own sockets. **Figures before and after that cannot be compared.**
These are the node's µs for a packet of 900 bytes, with the builds in turn, on a machine with a load of 45 to 80. That moved one build by 70%.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| 0c78beb7 | 12.1 | 15.3 | 10.1 | 12.1 | 12.0 | 12.4 | 14.6 |
| 3c102458 | 11.4 | 10.6 | 7.8 | 9.9 | 9.6 | 13.3 | 11.7 |
| 4c95295d | 11.5 | 10.2 | 7.9 | 9.9 | 9.1 | 12.9 | 11.5 |

So the aim, which is 8.3 µs, was met in one run of seven, and by the older build too.

| Tried | Result |
|---|---|
| An acknowledgement looks only at the flights that it can name, a link asks once whether an address is a radio, and a departure is timed without a system call | Kept. They had 7%, 2% and 3% of the profile. One pair with the first two went from 12.7 to 10.1 µs, but the table, which has other work too, shows no gain beyond noise. |
| `UDP_GRO` under a flood (5140fa39, removed in 864cec22) | With friends that send convoys: 10.1, 11.2, 12.9 and 11.0 µs to 10.3, 9.1, 11.4 and 10.2. Nothing with other friends. No home's link carries the 16 MB a second at which it began. |
| Profile-guided optimisation | No gain in two pairs. A storm of 60 took 3.05 ms a node-second against 3.16, side by side. Every build would compile all packages a second time. |

**What stands in the way:** with convoys the node makes one send for ten packets. The ciphers then take 20%, packing 17%, unpacking and routing 15%, and allocation and collection 11%, some of it within those.
A packet is copied four times, and takes its turn in a fair queue even if the link is free. Halving that needs a second, shorter path through the relay.
