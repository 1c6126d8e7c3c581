# Packing a history behind a thin link shut the page, and could lose lines with no gap

**Found by** a tester, with `upgrade_shuts_the_page_behind_a_thin_link`. A router that ran well on 0.7 had no page for minutes. A disk that was lost meanwhile left 11,200 of 14,000 texts, and no gap.

**Cause.** No book is loaded until friends have the drops of all rows. A pack has no copy at first, and nothing counted its lines.

**Fix.** Packing begins only for lines that no allowance covers, as an import writes that when it loads the whole book. It passes over rows with copies. With at most twice the rows that fit, it ends after 5 s of waiting for friends. The script's urgent text shows after 0.8 s, and all 14,000 texts outlast the disk.

That wait alone took 24 s. It still cost some lines their copies, though it counted them for a gap. Asking the forecast whether the link is thin failed in the simulator.

**Test.** `TestAHistoryThat07HasHeldKeepsItsPageAndItsCopies`, `TestASlowLinkKeepsNoPageShutForRowsThatAnAllowanceHolds`, and the script.

**Cost.** A history that 0.7 has imported whole takes as much memory as it did there, also if the node is given less later. After an import that 0.7 could not finish, the page still waits for the link.
