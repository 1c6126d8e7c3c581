# A table went to the surnames, and well-formed ones were refused (F51, F53)

**Found** on real processes, with address books as people export them.

**F51.** With the titles `Name,Phone,Node ID`, only `Name` was a title that the reader knew. Surnames are valid node names, so
the alert went to `ng` and `lee` with exit 0.

| Option | Result |
|---|---|
| Take `Node ID` and its like as titles | The next title, such as `Box` or `Knoten`, fails the same way. And `mesh-node` on the first line of a plain list would vanish as a header. |
| Never take `name` in a table of several columns | Safe, but it refuses `family,name` over `home-1`, which the guide promised. |
| Ask the mesh which column's names exist | A home that is off looks like no node, and a stranger may be called `lee`. |
| Look for a second reading, and refuse if there is one | Chosen. |

Another column is a second reading if its title speaks of nodes and a cell of it could be a name. Under the bare title `name`, so is
any column with such a cell, unless most of the names have a digit, as no person's does. A table that has only people's names still
goes to them: it has one reading, and is the same text as a list of nodes that are called after their families.

**F53** had two causes. The separator was the first of tab, `;`, `|` and `,` that occurred anywhere in the header. It is now the one
that sets the title of the names apart. And every cell of several lines was refused, because a stray quote would hide the rows after it.
Such a row is now taken if it is well formed by RFC 4180, and none of its lines would be a row for another name. The second test
is needed: two ditto marks in a column are well-formed CSV that swallows a row.

**Checked** with 123 variants of three lists (encodings, separators, titles, odd text) against a real node. None was misread, 98 gave the same
names, and 25 were refused with their cause. Two of those were tables in a chat's code fence, which are now read.
