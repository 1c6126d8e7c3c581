# A disk that was lost with a backlog made incoming mail `unknown` (F72)

**Found by** a tester (`backlog_of_an_outage_makes_incoming_mail_unknown`) and the search (seed 1280200394). An earlier fix spared only letters whose last piece had not left.

**Cause.** After an outage a mark stands in for what was accepted alone, so that new mail need not wait for its copies. A catch-up that missed those batches ended the era, though they held no verdict.

**Fix.** The mark now has a gist, which lists the uncopied batches that have no verdict. If those fill every hole, the catch-up is in doubt and blind as before, but keeps the era.
The gist is sealed at the end of the list of friends. So it is stored with the mark, also by a keeper on 9ca07a8. The term remembers such a mark, or the next catch-up would end the era for it.

**Not chosen** (reasoned). A record in the log leaves a gap between the mark and its copy. One bit for "every verdict has a copy" can become false, while a list of batches cannot.

**Tests.** `TestAShortLetterOutlastsADiskThatIsLostWithABacklog`, `TestABacklogWithAVerdictStillEndsTheEra`, `FuzzGist`, and `ok/gists*` in the model.

**Cost.** About 30 bytes on each mark while it stands in for something.

**A second cause.** The seed still failed with 3 of 40 dice. The note of an era had been copied ahead of a batch that was never Safe. The gist says nothing of such a batch, and the catch-up wanted every hole in it. A hole above all that was Safe is now a lost tail like any other, unless a verdict or a trim lies past it. The model has the same rule.

**Left.** The era still ends if an uncopied batch has a verdict, a letter to the node itself or a trim.
