# What a router cannot forget

**Problem.** The budget counted only mail that waits. Former guests and names that never answered stay for good, and killed a router of 32 MiB (F166). Figures are from real processes unless they say otherwise.

## Names that never answered

| Option | Result |
|---|---|
| Forget the oldest outcomes | Not built. It shortens the promised 100,000, and a replay meets the names again until a trim. |
| Refuse every new name past a share | Not built. Dead names would keep out a node that is on, for good. |
| Past the share, a new name must be found first | Chosen. The script's router lives with 15.0 MiB after 5,461 names. A node that is on costs one 429, or [waits for its turn](bugs/repeats-kept-out-a-node-that-is-on.md). |

That did not start a router that 0.7 had filled: with 33,000 names it was killed at 33.3 MiB. A profile in the simulator put 9.3 of 16.4 MB in the names' structs. Half of each is zero until the name answers, so such names share that half. The peak is now 27.4 to 28.6 MiB. A wrong guess was that replayed lapses pile up: skipping them changed nothing. What is left of the peak fits the queues of 3,449 unconfirmed letters, which the script's set-up allows.

## Guests

Each start and each status copied the rows of all who had left. Without those copies 24,000 former guests take 24.7 MiB in all, so nothing had to be forgotten. Tombstones and the rows of people and passes may take half of the mail's memory. A guest is added only with room for the tombstones of all who are present, so no removal is refused.

Revocations count in that half, and [have a bound of their own](bugs/f166-used-links.md).

## Other growth

In the simulator a node lost its disk 100 times, each time with a friend away. The largest record at its friend was 0.8 kB after 5 losses, 16.5 kB after 40 and 88 kB after 100. That fits the half-open terms, each of which lists all earlier ones. At that rate it would pass the stream's 4 MiB after about 690 losses. Sixty restarts while half open added nothing. All the friend's copies, with the notes of abandoned letters, stayed under 130 kB. The notices file grows only with what the authority signs. None of the three was changed.
