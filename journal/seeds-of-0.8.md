# The seeds that failed on the way to 0.8, by cause

Twenty seeds of the search and one storm were traced. One cause was a bug that is now [fixed](bugs/older-unmute-undid-a-mute.md): `flood` 63000223 and `apps` 7702180.

Other fixes had already cured `apps` 7702354 and 7702472 (former friends), and `flood` 3000000981. `apps` 77100084 and `flood` 2076000423 passed when replayed, and their earlier failures were not traced.

## The judge was wrong

| Case | Cause, and the mend |
|---|---|
| `apps` 7701043 | An invitation came back after its withdrawal had lost every copy. The owner had repeated the withdrawal, which wrote nothing, and the judge held the node to that call as if it had a record of its own. A repeat is now lost with the record that it repeats. |
| `apps` 7701375 | An offer got an outcome but no answer, both ends then lost every disk, and its repeat was `delivered` again. That is the limit "Done alone". The judge knew it only for a first try that was answered. It now wants the erasure at both ends before the repeat. |
| `apps` 7703323 | A restored node named a second former friend only once the first was given up. The search's owner now goes on doing as the status says. Nothing is excused. |
| `storm_suite_rig.py --seed 7801 --cases floods` | All 27 offers with no key that got 503 followed a keyed one to the same name in their batch. Since d3a176a0 a batch keeps its order after a 503, as after a 429, but neither the manual nor the rig knew. The rig now accepts only those, and flags a message that passes a 503. |

## Still failing

Each is an expected failure under an entry of the known issues.

| Seed | Cause |
|---|---|
| `apps` 63000057 | A needless `recovered`. Both nodes had lost or damaged disks at once, and the catch-up took the batches of two terms for late ones with no order. It cannot then rule out that a reader has had a later letter. |
| `couriers` 76500097 | A needless `unknown`. The courier is the destination's only friend and lost its disk, and the destination restarted. |
| `all` 78100022 | 15,527 outcomes wait for good. One friend of the sender is dead, and the other is full. The first 64 settle, as the promises say. The judge flags a later letter whose own copy still fitted. |
| `apps` 7702476 | A half-open node's letter waits behind a pending letter of one of its programs, which the judge does not see. |
| `apps` 77100022 | The only friend's disk fails just as the destination takes a letter, and later mail waits behind it. |
| `couriers` 2076000121 | The courier is off. The letter expires 0.4 s after its return. |
| `all` 77100115 | The destination's only friend has no room for unread mail, so that is not called delivered. |
| `flood` 76500150 | With no fault, letters of 40 KB fill the lossy links of 64 and 128 kbit/s that their copies need, and the next is refused. |
| `flood` 78100177 | Large letters and their copies share one link of 64 kbit/s. |
| `flood` 2076000487 | A catch-up fetches two letters of 60 KB at 64 kbit/s, and later mail waits for it. |
