# An open page froze a node with slow reads

**Found by** a tester, with `open_page_freezes_a_node_with_slow_reads`: a letter through the hub had not come after 202 s.

**Cause.** One event read 256 KiB of the conversations' lines, each from the disk. An export did the same with 1,024 lines of the logbook.

**Fix.** Both end their page with the event's time for reads.

**Test.** The script, and its case `export`. The letter takes 0.1 s.

**A second tester** found that an acknowledgement still did so, with conversations kept: letters took 37 to over 100 s. The texts were moved to their rows in one event, each step read its batch again from the start, and the book's own steps followed each other with no rest.
A move now ends with the time for reads, a batch is split where reads were cut short, and those steps rest as long as they read. The test is `acknowledgement_freezes_a_node_that_keeps_conversations`, with its case `texts`.

A page also ends only where it would have to read again. In `page_reads_each_unread_letter_many_times`, 32 photos take 13 s, where 17 had taken 63.

**Left, by reading.** Opening a book still reads all its unsettled lines.
