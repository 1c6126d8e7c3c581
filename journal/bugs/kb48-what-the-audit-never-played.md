# The audit left out many faults (KB48)

**Known** from docs/audit.md.

**Added** to its three nodes by hand: a link that loses 30%, a cut of each way alone, `inbox --exec` with a command that fails, the page's calls across a kill, and a mistake in the settings of a running node.

**Not added.** Loss of power and full or failing disks need root and loop devices, steps of the clock need a patched process, and the upgrade needs the earlier programs. The audit has none of those.
Clones, and alerts and new keys in a storm, would need new rules in its judge.

**Cost.** That network takes about half a minute longer.
