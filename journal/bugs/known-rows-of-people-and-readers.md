# The known rows of people and readers

| Row | State | Why, and what shows it |
|---|---|---|
| KA3 | Fixed | The owner gets a lost person's mail. `ka3_persons_mail_is_shown_to_nobody` holds. |
| KA21 | Fixed | [A start finishes a removal](erasures-destroyed-first.md). `TestAnOldDiskKeepsNoRemovedPersonsConversations`. |
| KL4 | Fixed, within a stated budget | Emptied mail has copies, and [`covered` waits for them](covered-left-out-the-conversations.md). `kl4_one_lost_disk_takes_the_conversations` holds. |
| KL49 | Fixed, within a stated budget | Only read mail goes, after a warning. `kl49_page_drops_mail_that_it_said_it_keeps` holds. |
| KL32 | A limit | [Two histories](kb11-ack-into-a-pipe.md). |
| KA4 | No breach | FW9 says that mail which a webhook has taken leaves the inbox. [A reader that has never acknowledged](guessed-default-reader.md) looks like none, and holding mail for it stopped nodes for good. A named reader holds mail from its first read. |
| KL48 | No breach | FW8 allows the repeat of the last few, with the same id. [It is bounded](stop-repeats-forwards.md). A phone that subscribes is no reader, and a forward to ntfy is one. |
| KL46 | No breach | 891f273 cannot name a person, so its reply is a letter to the node. Mail for nobody goes to the owner, and its sender is told (`TestMailForNobodyGoesToTheOwnerAndItsSenderIsToldOnce`). The known issues have what a wrong clock does at a handover. |
| KA29 | Open | [A third design](a-catch-up-fetched-all-before-it-opened.md) worked, and was undone. |

## KA29: history slows a catch-up

Two designs were weighed against the code. Neither was built.

- **Open first, and fetch the notes' batches later.** Friends list runs of sealed batches, and cannot say which have only notes. Trims also mix notes with mail. So a batch that is left out may hold a letter or a verdict, and the log would have to open in doubt. That turns lateness into `unknown`.
- **A second log for notes.** That would work. But friends on 9ca07a8 keep one log for each owner, so it needs a new protocol beside the old one, and a catch-up of its own. Erasures would have to stay in the first log.
