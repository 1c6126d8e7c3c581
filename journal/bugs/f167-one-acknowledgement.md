# One acknowledgement, or one page, froze a node

**Found by** a tester, with `one_acknowledgement_freezes_a_node` and `slow_reads_freeze_a_hub` (F167). They stopped a hub for 20 to 55 s.

**Cause.** One event read every freed entry for the logbook, and scanned its batch anew for each. A page made all its reads in one event too.

**Fix.** An event frees at most 16,384 entries. It ends its freeing or its page after 0.5 s of reads, and its caller then rests as long. Without that rest a letter through the hub still took 12 s. Reads of one batch share a scan.

**Test.** Both scripts. A letter through the hub takes 0.1 s with slow reads, and took 4.2 s beside 900,000 texts on two busy cores.

**Cost.** With slow reads, pages are short and an acknowledgement takes twice as long. A roll call's count still reads all new mail in one event.
