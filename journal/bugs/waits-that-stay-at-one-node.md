# KS10, KS11, KS14, KS16, KT9 and KT12: waits that stay

Each still has its entry in the known issues, and its test. None loses mail or says anything false.

| Row | What was tried or found |
|---|---|
| KS10: 503 after a crash | Only read. An outcome that was shown and one that has no copy look alike on the disk, so the wait is the true answer until a friend has it. |
| KS11: a friend that was given up | A respite that ends once the link is eight times as quick was built, and changed nothing. The test's link has one stated rate throughout, and an idle link shows none. The node would have to fetch in order to find out, which closes its mail. |
| KS14: failures that stay unconfirmed | The waits for a courier and for shelved mail are stated in the promises. Those for friends that cannot write, or are off, were only played again. |
| KS16: two limits of couriers | Both are stated in the manual's page on couriers. Nothing was tried. |
| KT9: new mail during a fetch | `TestPouchesHoldUpNoCatchUp` passes with 19 of 20 dice, in 15 to 24 s. One takes 39 s. Fetching at most 4 s of the link at a time changed none of them, and took seed 2076000487 from 64 s to 57. It was not kept. |
| KT9: earlier mail | The test's 300 kB need 37.5 s at 64 kbit/s, so no fetch meets its 30 s. Friends would have to hold less. |
| KT12: a long list on a slow link | Only played again. Both tests still fail. |
