# A member that posed as an anchor was never noticed (KJ19)

- **Found by** [reasoning](a-poser-with-part-of-the-current.md). In the simulator, letters of 1.3 s took up to 20 s, for as long as the poser stayed.
- **Cause.** Some pieces arrived, so no silence lasted long enough for a call, and the poser was above neither end.
- **Fix.** A sender counts a name's short silences on a clear way. Beyond six, and one a minute, it calls once in a trail's life.
- **Test.** `TestMailGetsPastAPoserWithPartOfAnAnchorsCurrent`: after 20 letters, each takes under 2 s.
- **Cost.** With no liar, the rule made one call in 1,000 seeds of the search and none in 24 of the survey. Their reports are the same as before.
  A sender of less than a letter a minute may still pay a timeout for each lost piece.
