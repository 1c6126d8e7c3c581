# A stale tie to an exit ended a stub for half an hour

**Found** in a simulated hurricane of 1,500 nodes, where one hamlet doubled the control traffic of all radios together: 8.6% against 3.1.

**Cause.** A landmark outside had leant on the hamlet's book just before the stub formed, and had then parted with no word. Such a one is asked again, but not if the stub was tied to it as an exit. Its old word then had the gates tell every field.

**Fix.** Every such landmark is asked, and forgotten if it stays silent.

**Test.** A further case of `TestOnlyALandmarkThatGoesOnLeaningEndsAStub`.
