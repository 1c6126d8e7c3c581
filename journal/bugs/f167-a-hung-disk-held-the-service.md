# A hung data disk kept the service from starting (F167)

- **Found by** the tester of the world outside, with `hung_data_disk_keeps_the_service_from_starting`, which is the test.
- **Cause.** The unit's two `ExecStartPre` lines touch `data/`, and systemd waits for each.
- **Fix.** Each runs under `timeout -s KILL 5`, which kills its own group, and so does not wait for a process that cannot die.
- **Cost.** On a hung disk the node relays after 16 s. The script runs the lines as systemd would, and no real systemd was tried.
