# People on one node

**Problem.** A shelter has one node and 200 people, and every token saw all its mail. No person may get another's, also after a lost disk, an old folder, or a name that is given again.

The options were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Whose a received letter is | A random number, her tray, which is written in the entry when it is taken. | The name, at each read: a new Ana would get the old one's mail, and what had gone to the owner. A starting cursor for each person: an entry that turns up late passes it. |
| Where that is checked | In the inbox, whose plain calls give only the node's own tray. So a client that knows no people can neither show nor free their mail. | A filter above mail: one old acknowledgement frees everybody's mail, and 200 pages would each read every body from the disk. |
| Whose a sent letter is | Five bytes of its id are her tray, so every letter of a person has a key. | A field in the outcome: a new record format, and memory for all handled mail. |
| Where people are listed | In pinned notes, which come back with their mail. A token's file names the tray. | Only in the folder: a restore would leave mail that nobody can read. |
| A full tray | After 10 s the destination names the letter, and its sender cancels all for that person. | Only pushing back: mail between two nodes has one order, so she would hold up her neighbours for a day. Giving it to the owner: it is private. A refusal that nobody asked for: a new rule for the model, which already allows a cancel at any moment. |

So mail gained more than the fields: the tray, its limits and the list of people. An id keeps 56 bits for one person's keys, and 32 to tell a reused key.
One of the node's own keyed letters passes for a given person's with a chance of 2⁻⁴⁰. She would then see its state, and could cancel it.

A forward names a person in the settings, which outlive her. Without `person_id`, it would have sent her successor's mail to her server.

Each person has the page's ordinary book. Its notes are stored under a hash of her tray and its key, as the owner's book drops every note that it does not know.

**What is left.** If a removal is lost with every copy, and an old folder brings her token back, she has the name again.
Entries whose person's note is lost with every copy are shown to nobody, and are never freed. An old disk keeps a removed person's conversations in a folder that nothing opens.

## Measured

`BenchmarkPeople`, on real processes and four cores: 200 people keep the page's calls going over the Wi-Fi listener, without TLS. A friend writes 20 messages a second, and one in four is answered.

| Design, three runs each | p99, ms | Private MiB |
|---|---|---|
| Three connections a phone, and every message wakes all books | 45, 32, 151 | 31.9, 35.1, 35.6 |
| Two connections a phone | 34, 156, 34 | 34.3, 35.1, 34.4 |
| A message wakes only its tray's readers | 1,281, 18, 1,338 | 27.6, 28.2, 28.2 |
| **And each entry that waits for a reader does so** | 44, 27, 24 | 27.4, 27.5, 27.8 |

Connections were a wrong guess, and stay at two only because the listener takes 512. The memory was garbage from waking 200 books, which kept the collector's loan going.
The third was slow since an entry gets its copies sooner once a reader asks, and only the first such entry had woken any.

The first library for the code, `skip2/go-qrcode`, made the MIPS program 16.58 MB. With `rsc.io/qr` it has 16.45, and before all of this it had 16.19. The package now leaves inlining out of code that no packet passes through, which saves 0.2 MB.
