# Sidings took the whole outbox, and lapsed in quadratic time (X2-3, X2-5)

**Found by** a tester, after [letters aside left their name's limits](a-letter-in-a-siding-had-no-place.md). No release has either.

**The room.** In `full_people_at_one_name_fill_the_outbox`, each of 12 full guests took half of what was left, 806 letters in all, and mail to other names got 429.
Letters aside now count by half in their name's share of memory, so a name has two thirds. One letter at a time still passes for a neighbour, until they take seven eighths. The script's router now takes 545.
Test: `TestFullPeopleAtOneNameLeaveRoomForOtherNames`.

**The time.** When 95,000 letters aside met one deadline, the node answered nothing for 10 s. Each was searched for in the list of those in line, which it had left, and which each lapse made longer. That search is gone.
Test: `TestALetterLeavesASidingWithNoSearchOfThoseInLine`. The tester's script is timed, so it is not in the project.
