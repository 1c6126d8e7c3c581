# `send --to-list` returns slowly for many names that are off

**Seen.** With no `--wait`, 40,000 names that are off and one that is up, it returns after 22 s, and 891f273 after 11 s. All figures are from two real processes on loopback.

**Cause.** The command prints a name as `unsent` only once the directory has polled it. Polls take a sixth of the rate that is assumed of the way, which came to about 1,850 names a second.
The first guess was the command's pause of 4.2 s between looks. That adds only about 1 s here.

| Option | Returns after, three runs | The name that is up |
|---|---|---|
| Wait for the polls. | 22.2 to 22.5 s | Has its id, and `delivered`. |
| Look at once, and stop after 3 s with no new letter. | 5.4 s at most | Is printed as `unsent` with no id, each time. |
| Poll faster. | Not tried. It changes the load on every slow link. | |

**Choice.** It waits. The sender reads `unsent` as "off", and the alert goes out no sooner if the command ends early. The guide gives the time.
