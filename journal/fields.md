# Fields inside the seal

People on one node, photos and a roll call each need a little beside the body: whom it is for, who wrote it, its media type, a question's choices, and what it answers.
Four things had to hold. A plain body keeps its bytes and its id. No body can pass for fields. A body can still have 64 KiB.
And 891f273, which skips what it does not know, must never show a person's mail to the node's owner.

## Options

These were reasoned, and only the last was built.

| Design | Why it lost |
|---|---|
| A magic prefix in the body | Some plain body begins so, and an old node shows everything. |
| Each field as an optional field of an item | A datagram has about 10 bytes to spare beside a full piece. An old node shows a person's mail. |
| A new kind of item for every letter with fields | An old node gets no photo, and no alert that asks a question, until the whole town is upgraded. |
| Ask the destination, and send one form or the other | A letter's size and pieces would change between tries, also across a restart. |
| **A trailer behind the body, which old nodes see past or not at all** | |

Pieces are cut from the body and the trailer together, so windows, resends and limits needed no new rule. An item gives the body's size and the body's part of the piece as before.
An optional field has the trailer's length and its part. So an old node takes the body alone.
A piece that an old node must not see is wrapped in an item of a new kind: one that is all trailer, and every piece of a letter for a person.

## Mail for a person, to an old node

The wrapping alone keeps it private. But it would be sent for ever, with later mail behind it. So each answer now says that its node reads fields.
A letter leaves only after an answer that is younger than itself. If that lacks the word, the sender cancels the letter, and it becomes `expired` by the old node's own refusal.
It could not usefully wait for an upgrade, since the next letter passes it. This is an ordinary cancel, which the model allows at any moment, so the model has no new rule.

## Keys

All fields count in a keyed letter's id, so the same key with another type is `key_reused`. The writer counts in the key itself, so each person has keys of her own.
Both are hashed behind a zero byte, which no name begins with, and are left out when empty. So ids from before stay the same.

## Cost

By the encoding: 2 bytes on each answer, 2 for each field, 3 to 5 on each piece of a letter with fields, and 3 or 4 more on a wrapped piece. A waiting letter keeps its trailer in memory.

The first worst case did not fit in a datagram: a wrapped piece with a receipt and an orphan's note. Such a piece now leaves out the hint of how little time is left.

## Checked

On real processes, 891f273 took five typed bodies of 0 to 65,536 bytes whole. Five letters for a person between them expired, and it showed none. After its upgrade it got one with its fields.
In the simulator, fields outlive trims and lost disks at both ends, also in an alert. One test pins a plain item to the bytes that 891f273 writes.
A trial build of the search gave three offers in four some fields, and acknowledged as a named reader. 2,500 seeds of five aims had no loss, wrong answer or changed field. One was late, as it is without fields.

The sender is not told that an old destination dropped the fields, nor why its letter for a person expired early.
