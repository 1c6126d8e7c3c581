# One forged message retired a landmark for 11 minutes

- **Found by** reading the [fix for KB28](kb28-a-faulty-relay-or-landmark.md), whose cost it was. It was shown with a mock member in the simulator.
- **Cause.** News of a page's last edition left its landmark no later one. It retired, so that all books would forget the page.
- **Fix.** The books forget it by themselves. Each holds the last edition for 30 s, so that it spreads, and then begins the page again from the first. It ignores the last for 5 minutes, or books would hand it back to each other.
- **Test.** `TestForgedNewsRetiresNoLandmark` failed before. Twelve newcomers join over 10 minutes, and the landmark restarts twice. `TestAPageRecoversFromItsLastEdition` passes with its limits as they were.
- **Cost.** Each such lie has every book tell its neighbours of all pages once more. A book of 843aa44 that has taken the last edition keeps it, as that release always did, and so lacks that page's later lines.
- **Tried.** With a life of 2 minutes, a landmark that restarted meanwhile hid a newcomer for over 30 s. A limit on each step of the edition was only reasoned about: a new book has nothing to measure the step from.
- **Left.** A liar who goes on can still give copies wrong lines, or hold a page still for the 5 minutes with the edition before the last. Pages are not signed.
