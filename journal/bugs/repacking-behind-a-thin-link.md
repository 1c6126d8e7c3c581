# Packing a history behind a thin link shut the page, and could lose lines with no gap

**Found by** a tester, with `upgrade_shuts_the_page_behind_a_thin_link`. A router that ran well on 0.7 had no page for minutes. A disk that was lost meanwhile left 11,200 of 14,000 texts, and no gap.

**Cause.** No book is loaded until friends have the drops of all rows. A pack has no copy at first, and nothing counted its lines.

**Fix.** With at most twice the rows that fit, which an allowance holds, packing ends after 5 s of waiting for friends. The change that drops copied rows raises the census. Asking the forecast instead whether the link is thin failed in the simulator. The script's urgent text shows after 24 s.

**Test.** `TestASlowLinkKeepsNoPageShutForRowsThatAnAllowanceHolds`, and the script.

**Cost.** With more rows than that, the page still waits for the link. Packed lines lack copies until the packs have crossed it, so a lost disk takes them and leaves a gap.
