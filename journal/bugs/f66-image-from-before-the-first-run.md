# F66: an image from before the first run is not noticed

**Found by** a tester: `image_from_before_the_first_run_is_not_noticed`. The node opened alone with an empty inbox, and what it accepted later expired early.

**Cause.** `never-run` lies outside `data/`, so it comes back with the image, and emptying `data/` changes nothing.

**Fix.** The file names its own birth time and the system's boot. If either differs, the first start waits until one friend has answered. The log's state keeps that through restarts.

**Not chosen** (reasoned). A sign inside `data/` would be hidden by a disk that is mounted there, and helps only an owner who empties it.

**Left.** An image of a running machine's memory is like any other.

**Tests.** `TestASignOfAnotherBootMayBeAnImages`, `TestAFirstStartThatMayBeAnImagesWaitsForOneFriend`.

**Cost.** A node that was prepared elsewhere, or by an earlier release, takes no mail before its first contact with a friend.

## The wait left offers unanswered

**Found by** a tester (a model): `first_start_alone_hangs_offers`. An offer got no answer in 45 s, and was sent once the friend came. `friend give-up` was refused.

**Cause.** Offers wait through a start, since every start used to end by itself.

**Fix.** The guard says when a start has become a wait for a friend. From then on offers are refused with the cause, as reads are. An owner who knows that the node never ran gives up its friends, and it opens. Accepting without that would bring the first bug back: the copy and the image have the same files.

**Test.** `TestAFirstStartThatWaitsForAFriendRefusesOffersUntilThatIsGivenUp`.

## An image with no friend opened empty

**Found by** reasoning. It had nobody to ask, but its friends may have been added after the image was taken.

**Fix.** It waits too: for a friend that is added and answers, for one that calls with its copies, or for its owner to give up the node's own name.

**Test.** `TestAFirstStartThatMayBeAnImagesWaitsWithNoFriendToo`.

**Cost.** A node that is to work with no friend needs that command once, if it was prepared elsewhere or before a restart.
