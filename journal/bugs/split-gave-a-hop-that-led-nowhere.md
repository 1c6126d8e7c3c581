# PG19: the route to a name showed a hop that led nowhere

- **Found by** a tester of the page (a model).
- **Showed as** "home-d 100%" for a name that was cut off, for as long as anyone looked.
- **Cause:** the node remembered the name's anchors, and one was still in reach. Only unanswered mail made it doubt an address, and `/v1/split` sends none.
- **Fix:** for a name that is reached only by its anchors, it asks a landmark, and shows no way if that says the name is absent (`StillThere`).
- **Tests:** `TestSplitGivesNoHopThatLeadsNowhere`, `TestSplitShowsAFarNameOnlyWhileItIsOn`.
- **Cost:** a look-up every 5 s while someone watches such a name. If its answer takes over a second, the old hop is shown until it comes.
