# Carrying mail over from format 1

**The problem.** Format 1 was released. Its unread and unsent mail, outcomes, keys and saved cursors had to survive a rewrite that shares no record with it.

**What the design asked for.** An offline converter would turn old entries and outcomes into ordinary records of the new log, and install that by one rename.
It was not built, for three reasons that showed on reading the old code:

- An old cursor is a set, and no prefix. Mail to oneself had its own series in each boot, and cursors stepped over held entries. A new cursor is a mark.
- A node that loses its disk converts its friends' copies, which gives the same entries other marks. A reader would see them again.
- That conversion runs inside the node, after a catch-up. An offline one would have been a second path.

**What was built.** One path, inside the node. Old entries and outcomes stay a list of their own, under their old positions, and their records merge by union.
Only unsettled letters enter the outbox. The price is that old outcomes and tags never age out: up to 100,000 of each, once.

**Old copies** are batches with marks that no log can make, so fetching them needed no new message. A log is not copied while it is being converted.
Otherwise a friend counts as refilled, and drops its old copy, before the log has what replaces it.

**A wrong guess.** Any even boot seemed free for those marks, since a log's are odd. The log's own tests use small even ones, and failed. Only high ones are used now.

**Results.** Five real nodes were upgraded one by one, 4 s apart, while each offered mail to all. In seven runs, with six orders, all 45,573 accepted letters were read once and in order, and each had
one outcome: `delivered`.

## What the model found

The build departed from the checked design in four ways, and each went into the model.

| Departure | Result |
|---|---|
| A letter may move to a new era | Holds. A sender that times a letter from its own restart has it taken twice. |
| A friend syncs only the mark of a refusal | Holds. |
| Doubt may arise with no loss | Broke with an unnoticed rollback: a batch past a hole made the join drop a delivered letter. Now nothing past a hole is kept if there are two branches. |
| A record dies once its killer is written | Broke in doubt: a trim was kept and the acknowledgement before it was not, so acknowledged mail came back. Deleting late, which was meant to make up for it, does nothing for an empty disk. Leaving out such a trim was not enough either, as it may be the only copy of an entry. It holds, in 138 million states, once a trim also waits until all before it is safe. |
