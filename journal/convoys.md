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
Not tried: `UDP_GRO` for reading, which needs buffers of 64 KiB and friends that send convoys. The benchmark's friends do not.
