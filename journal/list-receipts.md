# When the same list may be sent again

**Problem.** `send --to-list` with no key must send nothing new after an interruption, and must send anew after a run that finished.
A file held the key while a run lasted, so no file meant "finished". But a restore also leaves no file. The command guessed at restores from the
times of the key file. It guessed wrong both ways: a disk image sent a list twice (K34), and a moved folder refused a finished list.

| Option | Result |
|---|---|
| Keep no state | An interrupted run looks like a finished one. |
| Better guesses from file times | An image keeps every time. |
| A file says that the run finished | Chosen. Losing files can then only cause a refusal. It also ends the code for creation times. |

**The rule.** An alert starts only if the node's last one with that text and those names has a receipt. A command writes that when it has
told its user of the alert: at the end of a run, or when it refuses because of an alert that is over. Receipts of alerts that the node has
forgotten are removed at the end of each run. The `refused-` files of 891f273 meant the same, and count as receipts.

**The check** runs the real command against a model of the node. It explores kills before and after every call, a refusing node, a lost folder, an image that is
made and put back, and the end of alerts: 579 states with up to two alerts, in 7 s. No state sends twice, and none refuses a new run in an undamaged folder.

| Left out | History that sends twice |
|---|---|
| The rule | A run is killed, and the folder is put back. |
| The rule for a resumed run, as in the first prototype | A run is killed before its call, an image is made, the folder is lost, a second run is killed after its call, and the image is put back. Its key was never used, so it began a new alert. |

**The price.** An alert that no command saw through has no receipt: one from before a restore or the upgrade, or from the page or the API. The same list and text are then refused
while it is under way, and once after that.

**What stays.** A kill between the last write and the exit is the same, on disk, as an exit. And with the folder lost and the alert forgotten behind 16 later ones, nothing is left that knows of it.
