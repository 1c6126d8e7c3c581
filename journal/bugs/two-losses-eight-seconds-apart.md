# 211 delivered letters went with two disks, 8 s apart

- **Found by** a tester's fuzz (a model's), which had not recorded `covered`. A shelter was wiped 8 s after its only friend with room.
- **Reproduced** on real processes in 2 of 3 runs that did not wait for `covered`, with 201 and 131 letters. Both wiped the shelter within 8 s of that friend while it had `covered: false` and the warning `one_copy`.
- **No disk had them.** In three directed runs with 150 photos, the second loss came 1.5, 3 and 5 s after the first. By their bytes, the three friends then held 46, 74 and 113 photos. Just 46, 74 and 113 came back, and the node said that history may be lost.
- **Why 8 s were too few.** Copies went at about 1.1 MB/s over those links, and the shelter had 9 MB.
- **Nothing false was said.** Each letter had been in the inbox, with a copy, when it became `delivered`. This is the limit of the last copy, and nothing was changed.
- **Test.** `TestLimitLastCopyTwoLossesInARowTakeOnlyWhatHadNotBeenCopiedAgain`.
