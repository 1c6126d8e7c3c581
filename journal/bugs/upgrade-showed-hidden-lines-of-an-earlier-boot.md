# The upgrade showed hidden lines of an earlier boot

**Found by** a tester (a model), in the storm with seed 7204. (P8)

**How it showed.** A person removed a conversation on 9ca07a8, after a kill. Five of its older lines were back after the upgrade.

**Cause.** 9ca07a8 picks one of two files for a person at each boot, and mail with no copy is enough to change its choice. A removal names only what the file in use has. [The first fix](conversations-were-hidden-in-the-stand-in.md) looked for an erasure that reaches past the hidden file's part of a run. But each boot has its own runs, and its test had only one.

**Fix.** A file that still has an erased line was not in use at that erasure. So the read lines before it in the same conversation go too, unless the other file has kept them. The stand-in is now entered before any sweep, which would take that sign.

**Test.** `TestAnEarlierReleasesErasureReachesTheHiddenLinesOfAnEarlierBoot`. On two real nodes, with `data.unmounted` written by hand to make 9ca07a8 change files, the line came back before the fix and not after it.

**Cost.** None beyond the first fix's.

## With no such line

Hidden lines came back if no line that the erasure names followed them in their file. That was seen on real nodes too.

**Fix.** A line's number is its place in the log, and places run on through the boots of one term. So on a node that has never caught up, an erasure with a higher number than all of a file's came after them. `TestAnEarlierReleasesErasureReachesAHiddenFileThatHasNoneOfItsLines` shows it.

## After a catch-up

Places then begin again, and a run does not show its term.

**Fix.** A run is a hash of a boot and its term. The log knows every boot of its present term, and the last 128 before. So it finds a run's term by trying those, and lines are ordered by term and then by number.
A file with a run that is not found loses nothing by this rule.

**Tests.** `TestAnEarlierReleasesErasureReachesSuchAFileAfterACatchUp`, `TestAnEarlierReleasesErasureTakesNoLineThatMayBeLater`, `TestRunsAreInOrderThroughRestartsAndCatchUps`. On real nodes, `upgrade_shows_hidden_lines_after_a_catch_up` fails without it.

## Still open

The log cannot place a run whose boot it has lost or forgotten, whose term forked on an old image, or which turned up late. Nor can it place an erasure that names only sent lines.
`TestAnEarlierReleasesErasureReachesSuchAFileFromARunThatTheLogCannotPlace` is expected to fail.

Counting any erasure in a run that a file lacks was rejected by reading. Runs are hashes and erasures have no time, so it would also take letters that came after the removal, which have no other copy. The lines' times could order the runs, but a wrong clock would then lose letters.
