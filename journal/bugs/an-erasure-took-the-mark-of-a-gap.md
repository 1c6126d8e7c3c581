# An unread message was missing with no mark of a gap: no bug

- **Found by** a tester's random play, once. A program had acknowledged the message on a full disk, and the page had marked the gap.
- **Cause.** Erasing the conversations takes that mark away, as `internal/apps/README.md` says. That run had two erasures.
- **Checked** on real processes with the erasures left out. The same seed lost the same message, and the mark stayed. Two runs with 91 full disks never lacked it.
