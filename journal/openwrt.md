# The OpenWrt package, and the size of the program

## A firmware upgrade is an old disk

`sysupgrade` packs the files that a package lists while its service still runs, and unpacks them on the new firmware. So the node comes back on a copy that is some seconds old.
The first run of `packaging/check-openwrt` passed, but its log showed why: a friend had proved the disk old. The node had no sign of its own.
It tells a copy by inodes, and trusts none on an overlay, which every OpenWrt has. With its friends off, it would have worked on an old image after each upgrade.

| Option | Verdict |
|---|---|
| Keep the keys and settings, and not `data/` | Each upgrade is a lost disk. A street that upgrades on one evening could lose every copy of a letter. |
| Stop the node while its files are packed | The same code makes OpenWrt's backups, which can be restored months later. |
| Take a folder that is root's for a copy | It misses a backup that is unpacked over the live folder. |
| A hard link from the folder to a file that is not kept | Chosen. Either kind of unpacking breaks it, and the service then sets the sign of a restore. |

`sysupgrade -o` keeps all of the overlay, with the link, and so leaves no sign. That is an image, which is a stated limit.

## Size

The aim was under 12 MB for MIPS. **It is missed.** Stripped, with soft floats, at b010168:

| Build | MB | With xz |
|---|---|---|
| As before | 15.9 | 3.7 |
| Without HTTP/2, as in the package | 15.3 | 3.6 |
| Also with no inlining | 13.9 | 2.9 |
| Three lines that fetch and serve JSON over HTTPS, without HTTP/2 | 7.0 | |

Of the 15.9, code is 8.7 and Go's tables of lines and functions 5.1. No one package is large. The largest of ours is the log, with 0.34 MB of code and data.
Of libraries outside Go's own, none has over 0.1 MB. No method is kept for reflection's sake.
So 12 MB would take no inlining, which slows the slowest machines by an amount that was not measured, and also giving up TLS, which `wss://` and the Wi-Fi listener need.
Routers' flash is compressed, so the package's 5.4 MB says more about the room that it takes. The check only guards against growth past 16.5 MB.

People, couriers, forwarding and radios then took it past that. With no inlining in code that no packet passes through, it has 16.3 MB.

## Not tried

A real router, `opkg` and `procd`. Debian has neither program, so the package's scripts follow OpenWrt's source and manual.

## The bug fixes outgrew the check

The fixes after 9ca07a8 took the MIPS program to 16,711,873 bytes, past the check's 16,500,000. Inlining was already off for all but the runtime and the ciphers. Turning it off for the runtime too saved only 65,536 bytes, and the older garbage collector saved none. The fixes stay, and the check now allows the 17 MB that the manual states.

## The check measures flash

The fixes after 0c78beb7 and the state store took the MIPS program from 16.97 to 17.55 MB, past the check's 17. A router needs the program to fit 16 MB of flash beside a system of 8, and its file system compresses each page of 4 KiB.

| Option | Result |
|---|---|
| Sort through one function, in place of 46 copies of the generic sorts | About 0.4 MB of code, by the symbols' sizes, for changes in over 60 places. Not built: the next feature would use that up. |
| Raise the limit on the file again | It would still say nothing of flash. |
| **Limit the size after compressing each page, to 6.6 MB** | The 17.55 MB take 6.29 with LZMA, as in OpenWrt's JFFS2, and 7.25 with gzip. The first leaves about 2 MB for the folder. This lets the file grow by about 0.9 MB more. |

Deleting `annex` and the applications' own files should give some back.

## Room for more

At 3c102458 the MIPS program took 6,586,000 bytes of flash: code 3.73 MB, Go's tables of functions 1.77, and data 1.08. No method is kept for reflection's sake.

| Option | Flash, each by itself | Verdict |
|---|---|---|
| One copy of each sort (`internal/sorts`) | -147 kB | Taken. Package `sort` has the same algorithms, so ties fall as before and no seed moves. |
| Blank the tables of line numbers (`packaging/droplines`) | -440 kB | Taken, for ARM too, whose program took 6.49 MB with them. A crash names functions and offsets, as `?:0 +0x1c`. For the line, build that commit without the step, and give the address to `go tool addr2line`. |
| `-d=variablemakethreshold=0` | -34 kB | In reserve. It moves small slices to the heap. |
| `-d=noopendefer` | -6 kB | Too little. |
| No bounds checks | -161 kB | Refused: the node parses what strangers send. |
| Inline only tiny functions (budgets of 10, 20 and 35) | +247, +370 and +572 kB | A wrong guess. |
| Hash more names of shapes | +14 kB | Hashes don't compress. |

## A package for apk

OpenWrt 25.12 has apk-tools 3 in place of opkg, and refuses an `.ipk`. So a router lost its node at that firmware upgrade.

| Option | Verdict |
|---|---|
| OpenWrt's SDK, or `apk mkpkg`, which write apk's third format | The package could no longer be built with Go alone. |
| Write the third format here | A format's writer, with no reader at hand to check it. |
| **apk's second format, from nfpm, which already makes the `.ipk`** | Chosen. By its source, apk-tools 3 installs that format if the control part has a `datahash`, and an unsigned one with `--allow-untrusted`. |

apk runs no removal script in an upgrade, and procd leaves a running service alone if its command is unchanged. So the package restarts the node itself.
**No `apk` has read the package.** Debian 12, 13 and testing have no apk-tools, and neither has conda-forge. The check unpacks it with `tar`, and runs its program and its service script.
