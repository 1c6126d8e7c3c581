# OpenWrt's service waited for a hung stick

- **Found by** reading, beside the same bug in Debian's unit.
- **Showed as** a router that did not start, and so did not relay, while the mount at `data/` did not answer.
- **Cause.** The init script ran `chown -R` and `mount` on it with no time limit.
- **Fix.** They run in the background, and it waits at most 5 s. OpenWrt has no `timeout`.
- **Test.** The case `openwrt` of `hung_data_disk_keeps_the_service_from_starting`, which runs the script under `sh` and not under procd.
- **Cost.** A start with a stick takes 1 s longer.
