# A folder in memory, the service's unit, and the package

| What happened | Cause | Fix |
|---|---|---|
| On tmpfs, as OpenWrt's `/var` is, offers got 202, and a power cut took the key and the mail. | A sync succeeds there. | `init` and `restore` refuse such a folder unless told. |
| After a power cut, the service gave no mail from a disk that could not sync. | `ProcSubset=pid` hid the boot's id, by which the store knows that what it reads is on the disk. | The line is gone. `systemd-analyze` rates the unit 1.6. |
| The service could start before the disk of `data/`. | A mount with `nofail` is ordered before nothing. | `After=` that mount. `RequiresMountsFor=` would keep a node with a dead disk from relaying. |
| A disk with `noauto` or `enabled '0'` was waited for. | Only mount points were read from the tables. | Each entry is read whole. One with `x-systemd.automount` still counts. |
| A sound backup with work factor 19 was called damaged. | age's refusal has no type. | The factor is read from the stanza, and the message names it. |
| A package that was built without git outranked all others. | 0.0.0 sorts above `0.0.0~DATE`. | It is `0.0.0~0`. |
| Installing from a stick failed with no network. | The clone lacks the libraries. | The steps vendor them first, and `packaging/check` installs so with downloads turned off. |

Only the folder is refused. A `data/` in memory gets a warning, since friends bring its mail back and a node that already runs so must go on relaying. An overlay on tmpfs is not noticed.
The two changes to the unit were checked by `systemd-analyze`, and not run under systemd.
