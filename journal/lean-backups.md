# A backup in 4 MiB

**Problem.** scrypt with work factor 15 takes 32 MiB, so a backup from the page killed a router of 32 MiB (F152).

| Option | Verdict |
|---|---|
| A work factor that follows the memory | Factor 12 makes a guess 8 times cheaper, and the router still could not open an older backup. |
| Refusing on small machines | Homes with no terminal have just those machines. |
| Sealing in the browser | The node would give out its key in the clear, and the API and the command would still need the memory. |
| Keeping one block in 8, and computing the others again | **Taken.** The key and the file are the same, so `age -d` opens it and an attacker gains nothing. |

The process's peak in the call went from past 32 MiB to 8.4 MiB (real process). Sealing and opening together take 0.47 s on a server core.
By count that is 2.75 times the work, and 17 times for a file that was encrypted again with factor 18.
No library offers the trade, so `folder/lean` has scrypt's two loops over the library's Salsa20/8. Its tests compare it with `x/crypto/scrypt` and with age, in both directions.
