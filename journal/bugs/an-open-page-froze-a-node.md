# An open page froze a node with slow reads

**Found by** a tester, with `open_page_freezes_a_node_with_slow_reads`: a letter through the hub had not come after 202 s.

**Cause.** One event read 256 KiB of the conversations' lines, each from the disk. An export did the same with 1,024 lines of the logbook.

**Fix.** Both end their page with the event's time for reads.

**Test.** The script, and its case `export`. The letter takes 0.1 s.

**Left, by reading.** A line that is only in the inbox is found from the start of its batch. If the disk became slow after those were listed, one event can make 32 reads. Opening a book still reads all its unsettled lines.
