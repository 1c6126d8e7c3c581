# Two known issues that stay (KW9, KW16)

Both were worked through, and no code was tried. Each keeps its expected failure.

**Erased mail on a disk with no reserve (KW9).** With no free block, only an overwrite in place can remove a text. A chunk's checksum spans up to 64 sectors, so a power cut in between would ruin confirmed mail in the same block.
Blanks that keep each sector's checksum would leave 4 bytes of the text in each. A redo log needs the room that is missing, and Btrfs needs room for any overwrite. The wait harms less, and the status names it.

**A hand edit in a copy from before the upgrade (KW16).** In one history the copy has a forward that was deleted before the upgrade, and the owner then edits a comment. In the other she adds that forward to the copy.
The files and the log are the same in both, and sending mail to a server that was dropped harms more than a refusal.

**A renewal that is dated ahead (KW16).** A link with a low serial is in the folder, and one with a higher serial turns up. Either the folder's is newer and the clock was behind, or the folder is an old copy whose link was replaced.
The two rows were written without knowledge of each other, and the tables' rule for access is to drop the doubtful one.
