# An invitation died with its destination's history

- **Found by** a tester: `carried_invitation_dies_with_a_lost_history`. A fix had made every invitation use couriers.
- **How it showed.** A home was off, and it and its one friend lost their disks. A plain letter arrived, and the invitation never did.
- **Cause.** A carried letter ends as `unknown` there, and the porter sent each letter once.
- **Fix.** A porter's letters may be repeated, so it sends its latest again when that ends as `unknown`, if it still stands. That holds for an acceptance, a welcome and a no too. An invitation keeps its first end.
- **Test.** `TestALetterThatMailGaveUpIsSentAgain`, and the script.
- **Cost.** One more letter.
