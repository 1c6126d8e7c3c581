# RB4: after a late mount, an open node read the other store's records as its own

- **Found by** the tester `t3-record2`: `mount_over_an_open_node_shows_other_mail.py`. The node booted without its disk, caught up and opened, and the disk was then mounted. A reader got three old letters
  in place of three new ones, and its acknowledgement freed the new ones unread. (B2, C2, C3)
- **Cause.** Only writes checked that the folder was still the same. Reads open a segment by its path, and both stores had one of that name, with valid records at the same indexes.
- **Fix.** A read that opens a segment makes the same check afterwards. The store then breaks, so the node starts again from the mounted disk and catches up. That covers friends' copies too.
- **Test.** `TestNoRecordIsReadFromAStoreThatIsMountedOverAnOpenOne` failed before.
- **Cost.** One `stat` whenever a read goes to another segment.
- **Not taken.** The log could check that a record has the marks that it expects. But it takes an absent record for a store that has broken, so it would go on trimming without that batch.
