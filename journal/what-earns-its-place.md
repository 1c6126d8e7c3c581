# What earns its place

Figures are from the simulator at 3189075, one run of each seed.

**The problem.** The core had 29,652 lines at 891f273, and has about 41,600. It was to be no larger. [Links](fewer-packets.md#mechanisms-of-links-switched-off) and [overload](simpler-overload.md) had each been thinned once, and the directory never.

**The result.** 105 mechanisms were switched off: 46 of the relay, 29 of the directory and 30 of links. **None was deleted.** Some test failed without each of 72. Of the other 33, eleven got a test, and 22 stay without one.
The growth is in features, and in mail above all: 14,405 lines became 21,786, and the mesh's 11,090 became 14,694. Mail and the fields were not tried.

## The method

One build had a switch for each, placed last in its condition, so that it also counted how often the mechanism acted. One pass over the 778 tests of those packages and the node showed which could miss which.
Each switch then ran only those, the cheapest first, until one failed. The survivors were switched off together under all tests, and the failures were bisected. One, `TestMailCrossesTheGapWhileAFieldFallsShort`, was of no single switch. That took 40 core-minutes.
The rest were tried on the shape that each came for, or on these:

- *Hurricanes:* six of 1,000 nodes and 60 s, from seed 451201. Their mean p99 is 423 ms, and 8 of 25,028 letters take over 2 s. Take 10 ms as noise.
- *Load:* two storms of 600 nodes at load 40, with a p99 of 1,132 and 846 ms.
- *Floods:* the 66 among 150 of the survey's seeds from 451300, at 60 nodes. The 13 with long drains take 2,377 s in all, and 2,317 with an unrelated switch off.

Eight that looked idle were also off together in a storm, a hurricane and 60 of those seeds. Three seeds failed and not two, the third by one letter. Yet four of the eight are in the next table.

## Now tested

| Mechanism | Without it | Test |
|---|---|---|
| A queue is shed to other links | It stays on 10 kbit/s for 17 s after the fibre is back, and not 3 to 5. | `TestAQueueLeavesAThinBridgeWhenTheFibreIsBack` |
| A queue is resistance | Load: 1,192 and 1,255 ms | `TestAQueueTurnsTheCurrentBeforeAnyPriceDoes` |
| Repeats are held once | [They pile up before a thin link](bugs/kb38-look-ups-on-a-thin-bridge.md). | `TestRepeatsOfALookUpDoNotPileUp` |
| A catch-up has most of its lane | [Half the turns](bugs/two-seeds-that-passed-by-luck.md), and not three quarters | `TestAFriendsCatchUpGetsMostOfTheCopiesLane` |
| Slow look-ups ask again | Hurricanes: the slowest resume takes 8.5 s, and not 3.5. | `TestASlowLookUpAsksAgainWhenALandmarkReturns` |
| A deserted district elects | After two power cuts a town has no landmark, and nodes hold 110 fields and not 72. No test had even reached it. | `TestATownHasLandmarksSoonAfterASecondPowerCut` |
| A far anchor confirms twice | [15 minutes out of reach](coming-back.md) | `TestAnAnchorThatHasMovedFarOffSoonConfirmsAgain` |
| An idle ping resets a radio's timeout | At 4.8 kbit/s, up to 30 of 40 letters take 30 s or more round a dead link, and not none. | `TestAQueueThatHasGoneDoesNotHideADeadRadioLink` |
| Reordering is remembered | 1,200 packets for 1,000 parcels, and not 1,040 | `TestAWireThatReordersHasFewParcelsSentTwice` |
| Answers wait for a full window | 771 packets on a wire with no rate, and not 685 | `TestAnswersWaitForAFullWindowOnAWireOfUnknownRate` |
| A long first round trip is doubted | After a pause, a link of 10 ms counts as 1.5 s. | `TestAPauseInALinksFirstRoundTripIsNotTakenForItsLength` |

**Wrong guess:** that shedding could go, which is about 45 lines. Without it 4 of the 66 floods failed, as with it, and their drains grew by 2%. Four seeds that its stock was made for drained within 5% too.
Only a shape made for it showed the loss. So the survey's silence is weak evidence: before deleting a mechanism, build the case that its comment describes.

## Kept with no test that misses them alone

| Mechanisms | Why |
|---|---|
| A slow beat while landmarks die; no price in a heal's rush; a late election; a new district's election; asking a holder first; an agent asks the name itself | They came for [large networks](groups.md), [their blackouts](partitions.md) or [short processors](overload-of-processors.md), and were not measured again. |
| A hot link waits for company | Load: 1,159 and 869 ms, and the worst 10 s are 9 and 14% slower. |
| Stand-ins for anchors | Hurricanes: 441 ms |
| A thin link gets cheaper as it runs low, or idles beside a backlog | Floods: 2,470 s without both. |
| A thin link keeps a stock | Three floods drained as fast without, but two had 30 and 39% more control bytes. |
| [Slips ignore prices](splitting.md); [word of a lost field is passed on](landmarks-and-names.md); [ties past a slow landmark](bugs/f49-slow-landmark.md); [short pages on a chain](bugs/f60-a-bundle-stays-together.md); [company on a radio](serial-radios.md); [`relearn` and `bound`](fewer-packets.md#mechanisms-of-links-switched-off) | Each mended a traced case, or has figures there. They were not measured again. |
| **Not shown to gain:** a scout passes over a doubtful anchor, and takes a tether | Hurricanes: 427 ms without both, and 12 letters over 2 s. |
| **Not shown to gain:** a packet shuns a field that it keeps losing | Hurricanes: 431 ms, higher in five of six. |
| **Not shown to gain:** a backlog makes a name busy | Floods: 2,405 s, with fewer control bytes in eleven. The test of twin bridges fails if repeats are not held once either. |

The last four come to about 25 lines. Each figure leans their way and is within the noise, and the first three act on the slowest letters of a blackout. They are the first to try on many more seeds.

## Missed by tests

A star marks a test that is about something else, and may fail by luck. Several others only restate their mechanism. Of those, [second copies](far-letters.md), [rides](rides.md), [aims](quickest-way.md), [footprints](adrift.md), [leisure](fewer-bytes.md) and [turns](turns.md) have measured gains. The rest were not looked into.

| File | Mechanism | A test that fails |
|---|---|---|
| directory/anchors.go | Two anchors | `TestForgedNewsRetiresNoLandmark`* |
| directory/boost.go | Boost | `TestOneStreamFillsFourUnequalBridges` |
| directory/election.go | Keep turn | `TestAnIdleNodeLeavesItsCacheAlone`* |
| directory/election.go | Remote | `TestALineOf400MastsResumesInTime` |
| directory/election.go | Thin landmark | `TestALeafOnAThinLinkIsNoLandmark` |
| directory/heal.go | Turns | `TestFreshMailGoesFirstWhenARouteReturns` |
| directory/hedge.go | Hedges | `TestALookUpSoonPassesOverADeadLandmark` |
| directory/introduce.go | Introductions | `TestAMemberIsIntroducedToAStrangerThatItAsksFor` |
| directory/introduce.go | Riders | `TestARiderReachesTheSubjectWithTheAskersAddress` |
| directory/lookup.go | Thin first | `TestATownLooksUpNamesBeyondAThinBridgeAtItsOwnLandmark` |
| directory/lost.go | Lost field | `TestTrafficLeavesAPathThatHasSlowed`* |
| directory/mute.go | Further | `TestMailGetsPastTheOnlyLandmarkNearBy` |
| directory/mute.go | Mute anchors | `TestAFewMadeUpLandmarksStopNoMail` |
| directory/news.go | Mute neighbours | `TestNamesSpreadPastMadeUpLandmarks` |
| directory/ration.go | Mistyped | `TestLookUpsForManyMistypedNamesSlowDown` |
| directory/reach.go | Leap | `TestEveryNodeIsFoundThoughOnlyOneEndOfItsLinkKnowsTheRate` |
| directory/reach.go | New term | `TestALandmarkThatLostItsCacheOutdoesItsOldPageAndCallsItsMembers` |
| directory/seek.go | Seek | `TestARecordThatTheBookLacksIsSoughtOnceAndKept` |
| link/acknowledge.go | Await queue | `TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` |
| link/acknowledge.go | Only late | `TestLinkCopesWithAMissingOrWrongRate` |
| link/address.go | Other addresses | `TestALossyLinkMovesToTheFriendsOtherAddress` |
| link/alarm.go | Alarm | `TestTwoDeadLinksHaveTheNextFoundAheadOfItsMail` |
| link/alarm.go | Fade | `TestAnIdleLinkThatFadesWithAnotherIsNotGivenUp` |
| link/answer.go | Late replies | `TestNoAlarmWaitsForRepliesThatComeLate` |
| link/answer.go | Slow wait | `TestASlowWireCarriesLittleWithoutAnAnswer` |
| link/budget.go | Budget | `TestACongestedNodeAnswersEachDialOnce`* |
| link/budget.go | Refund | `TestALongLossyWayUsuallyWastesNoTimeAfterALongCut` |
| link/change.go | Surprise | `TestTimersFollowAFarLongerDelayAtOnceAndTheLengthLater` |
| link/exchange.go | Fills channel | `TestARadioOfOneKilobitSpendsFewBytes` |
| link/flap.go | Flaps | `TestALinkThatWorksMostOfTheTimeIsUsed` |
| link/handshake.go | Lossy answers | `TestALongLossyLinkJoinsSoon` |
| link/link.go | Hurry | `TestALongLossyLinkJoinsSoon` |
| link/link.go | Inquiry | `TestLossyLinkSoonFindsARestartedFriendWhoCannotDial` |
| link/oneway.go | One way | `TestAQueueOnTheWayBackSlowsNoLinkOfUnknownRate` |
| link/pacer.go | Send ahead | `TestNodeThatIsWokenLateStillFillsItsLink` |
| link/policer.go | Policer | `TestALinkFindsTheRateAboveWhichItsProviderDrops` |
| link/reception.go | Hasty | `TestALongFastLinkCarriesThroughHeavyLoss` |
| link/reception.go | Probation | `TestALinkThatCameBackByLuckSoonLeavesAgain` |
| link/reception.go | Suspicion | `TestOneLuckyAnswerSeldomBringsBackALinkThatLosesMostPackets` |
| link/redial.go | Heal redial | `TestAllLinksOfACutReturnSoonAfterTheFirst` |
| link/resend.go | Quiet | `TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` |
| link/uplink.go | Uplink | `TestLinksBehindOneSlowUplinkShareItAndStayUp` |
| relay/adverts.go | Beat | `TestUnderLagALongSpellGoesOnOneBeatForAllLinks` |
| relay/adverts.go | Rides | `TestRoutineNewsRidesOnAnswers` |
| relay/aim.go | Aim | `TestOnlyAwaitedShortPacketsLeaveTheCurrentForAQuickerWay` |
| relay/aside.go | Pass blockage | `TestMailGetsPastARelayThatPassesOnNoBodies` |
| relay/aside.go | Turn back | `TestBodiesThatAreStoppedOnADetourTurnBack` |
| relay/bundle.go | Leisure | `TestAReceiptWaitsForCompanyOnlyWhereOthersWrite` |
| relay/bundle.go | Marks | `TestOnlyABodyThatWaitedAmongSeveralIsMarked` |
| relay/bundle.go | Previews | `TestFloodedNameLosesNothingAndSlowsNobodyElse`* |
| relay/busy.go | Busy names | `TestOneStreamFillsFourUnequalBridges` |
| relay/custody.go | Gist | `TestARelayHoldsOneAnswerToASeekWhateverItsAnchors` |
| relay/custody.go | Stops | `TestFloodedNameLosesNothingAndSlowsNobodyElse` |
| relay/escort.go | Escorts | `TestALetterWaitsForNoRoundTripToItsSendersKeeper` |
| relay/finish.go | Finish | `TestLargeLettersCrossAThinBridgeOneAfterAnother` |
| relay/footprint.go | Footprints | `TestOnePromptAnswerRetracesAQuestion` |
| relay/limit.go | Declared | `TestALimitOutlastsAnEmptyQueueWhileSendersHaveMore` |
| relay/limit.go | Lone burst | `TestALinkSharesItsRoomAmongThoseWhoWantMore` |
| relay/limit.go | Transit | `TestAFarNameIsNotAskedAgainBeforeItCanAnswer` |
| relay/notice.go | Foretell | `TestOnlyALightSenderIsToldAsItsBodyJoinsALongQueue` |
| relay/notice.go | Give up notice | `TestOnlyAPatientSenderIsToldOfABodyThatIsGivenUp` |
| relay/notice.go | Needless | `TestARepeatDoesNotJoinItsOriginal` |
| relay/pressure.go | Unstopped | `TestABodyAvoidsAFriendThatHasStoppedItUnlessAllHave` |
| relay/queue.go | Bare keeping | `TestKeepersReplyPassesItsOwnShortCopies` |
| relay/queue.go | Shared wait | `TestManySendersShareAShortQueueAndTakeTurnsInALongOne` |
| relay/queue.go | Throng | `TestOtherMailPassesAThrong` |
| relay/route.go | Forwarding | `TestAFormerAnchorForwardsMail` |
| relay/route.go | Slip pause | `TestABodyThatCirclesIsGivenUpLongBeforeTheHopLimit` |
| relay/scout.go | Scouts | `TestMailBacksOutOfADeadEnd` |
| relay/tether.go | Tethers | `TestMailCrossesTheGapWhileAFieldFallsShort` |
| relay/twice.go | Twice | `TestOnlyARationOfFarSignalsCrossesARadioTwice` |
| relay/unsealed.go | Abridged | `TestABodyCrossesEachThinLinkOnce` |
