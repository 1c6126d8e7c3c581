# F44's rest: homes that return to an alert's sender on a slow link

Both were known issues. All figures are from the simulator, one run each.

## Thousands at once held up its other mail

Its test had begun to pass by chance. With 3,500 homes behind 128 kbit/s a letter still took 46 s, and with 2,200 behind 32 kbit/s it took 73 s.

- **Cause.** It was not the answers on the way back, as [was thought](f44-names-that-are-off.md). A name on a clear way passes the line for a loaded one. When the radio's load ended, each name in line saw its own way clear,
  while the others still counted as loaded. So 464 left at once, and the letter waited behind them.
- **Fix.** A way is clear only 10 s after its last load. Those letters now take up to 1.5 s and 4.8 s.
- **Tests.** `TestALineDoesNotPassAtOnceWhenItsLoadEnds`. `TestHomesThatAllReturnAtOnceHoldUpNoOtherMail` now has the radio of 32 kbit/s and the seed that showed it, and not 64 kbit/s.
- **Cost.** A large letter may stand in line for those 10 s.

## One among tens of thousands was found late

- **Cause.** A round of polls for 30,000 names takes over a minute of its share of 32 kbit/s.
- **Fix.** While rounds are slow, the node also asks its landmark which names have lately been listed.
- **Test.** `TestANameThatReturnsIsFoundAmongTensOfThousands`, which was expected to fail.
- **Cost.** One verb, which 843aa44 skips. A landmark keeps about 10 kB for it, and the answers take up to a sixth of the way back. Past about 40 new listings a second they fall behind, and the polls must do.
- **Left.** A landmark of 843aa44 can only be asked name by name, at about 100 bytes each. For 10,000 names that is 62 s of a whole link of 128 kbit/s.

That fix missed most real homes: see [rd1-a-home-that-has-run-before.md](rd1-a-home-that-has-run-before.md).

## A keeper's answer waited for the crowd

The test failed again from 01f8cd6: the clinic's offer had no 202 after 30 s.

- **Wrong guess.** That commit changes how backlogs drain, so the alert's letters or a trim were thought to fill the radio. But the way out was not full.
- **Cause.** The way back had 200 to 360 packets waiting. A keeper's answer shared a lane with receipts, and senders take turns there. With hundreds of homes, each round of copying waited for one receipt from each.
- **Fix.** Keepers' short packets have a lane of their own. At 32 kbit/s the 202 came within 2.5 s, where it had taken over 40.

`TestAnUrgentAlertIsNoSlowerThanAnOrdinaryOneAndRingsEverywhere` failed beside it, with 640 ms against 630, and passes again with no cure. It holds by luck.
Over eight seeds the urgent alert ends from 4 ms before the ordinary one to 9 ms after, and their means differ by at most 1 ms. The test reads both to 10 ms.
