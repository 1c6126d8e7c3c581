# One faulty member stopped other people's mail (KB28)

**Found by** reasoning, in docs/design.md. Each part below was then shown with a mock member in the simulator. None was played on real processes,
since each takes an altered program. The tests are in internal/mesh/relay/liar_test.go unless another file is named.

## Fixed

| Fault | Cause | Fix | Test, and its time without and with the fix |
|---|---|---|---|
| A relay adverts well and passes on nothing | The search for a way round began only when a check was answered. Such a relay drops checks and receipts too. | After two silences a short datagram has a twin that shuns each hop in turn. The far end answers with twins that shun the same relay. | `TestMailGetsPastARelayThatPassesOnNothing`: not in a minute; 11 s, and 18 s for the first long letter |
| A node's only landmark answers nothing, finds no names, or gives wrong anchors | No question went beyond the node's anchors. | Every fourth question about a name goes to one of the next eight landmarks. The count lasts through answers that did not help. | `TestMailGetsPastTheOnlyLandmarkNearBy`: not in a minute; 15 to 21 s |
| Forged news gives a page its last edition | Its landmark could begin no later one. Once the page was rewritten, copies missed new lines for good, and caches kept that. | The landmark retires for 11 minutes, by when all books have forgotten the page. The last three stay. | `TestAPageRecoversFromItsLastEdition`: not in a minute; 18 s |
| A neighbour gives a book a high edition with no lines | Nobody is offered such a copy, so its landmark never went past it. | It is ignored. | `TestAnEditionWithNoLinesDisplacesNoPage`, in package directory |

**Cost.** A silent name gets a second short datagram with each try, at most one a second for the whole node, and none on a way that is thin or loaded, or while processors lag.
A quarter of the questions about a missing name travel further, with the same exception. One forged message could retire a landmark for 11 minutes, until [that was mended](kb28-forged-news-retires-a-landmark.md).

`survey --from 1 --seeds 16 --nodes 150` fails seeds 4, 10 and 14 both before and after, all for lateness in a flood. Their violations went from 172, 3 and 13 to 195, 3 and 8.
The share delivered within 2 s moved by under one point in every seed. The later build also has a few other changes to mail.

**Tried.** Sending the datagram itself aside, and not a twin, passes the same test. It was dropped by reasoning: where the shunned relay is the only way, the packet
wanders until it is given up, and that would be the very try that finds a name back after an outage. Editions on a circle, like epochs, were only reasoned about:
three lies a third of the circle apart would have the books chase each other.

**Wrong guess:** a twin that strays delays nothing. It failed `TestMailCrossesAPathWithARoundTripOf15Seconds`. A relay that held a wandering twin as a body dropped the next
repeat as needless. Twins now travel as signals, in the lane for upkeep. The same trace showed late twins drawing second answers, so one whose datagram has come is dropped.

**Wrong guess:** the directory's `busy` is guard enough for questions, and twins need none. `TestAHurricaneOnStarvedProcessorsBreaksNoPromiseAndEndsCalm` failed: four seeds sent 1,910 twins and
42 further questions, and the load after the faults was up to 0.13 higher than without them. Both now wait from 4 ms of lag, which left 7 and 2, and the load as it was.

## Left

Each of these needs a signature that relays check, which this round does not build. The first has since been [mostly ended](../posers-and-trails.md), and its test passes.

| Lie | Why no local rule tells it from the truth | Test, expected to fail |
|---|---|---|
| Holding another's field | A relay hears the same advert whether the clinic has moved behind that friend or the friend lies. An honest node widens without limit, so no level is too high. Twins do not help, as the false field draws them back: the test fails with them as without. The liar's place decides: of 20 seeds, the letter had not come after 2 minutes on 20 with the liar beside the sender, on none beside the first or third relay, on 16 beside the fifth, on 1 beside the seventh and on 4 beside the last. | `TestAMemberCannotDrawAnothersMailAndDropIt` |
| A notice or a limit that has offers refused | Any relay on the way may send one, and the sender does not know the way. To ignore it would accept mail that a full link cannot carry. A notice holds for 26 s at most. | `TestAForgedNoticeHasNoOfferRefused` |
| Urgent bodies under other names | An allowance for each friend and sender would shield only the first relay. Past it, true and forged bodies come from the same friend, with the same name, and sealed. Ordinary mail keeps a fifth of each link. | `TestNobodyCanSpendAnothersUrgentAllowance`, in urgent_test.go |

Three more are reasoned, and have no test. An only anchor can confirm a node and not list it. Wrong lines in a copy of a page last until its landmark next rewrites it,
as at a restart, and so can outlast the liar. Look-ups, hellos and pages have no twins, so a relay that drops everything can still hide a name that is found only across it.

`TestMailFlowsAgainOnceALiarHasGone` passed before these fixes too: within 2 s after a false field or made-up landmarks, and 71 s after a full table.
