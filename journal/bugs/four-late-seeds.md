# Four late seeds

None has a loss or a wrong answer, and no code was changed for them.

| `voltmesh-lab search` | Cause | How that was checked |
|---|---|---|
| `--aim disks --from 5700056` | Nobody reads the inbox, and its entries outgrow the room at both friends. So they stay `uncopied`. | It shrinks to one fault, the absent reader. With 16 times the room at either friend it passes, and at any other node it fails. |
| `--aim disks --unasked --from 5600050` | The same, as the only friend's disk is full. | It passes with readers, or without the full disks. |
| `--aim disks --unasked --from 5700353` | A letter leaves for a node that is off. The disks of both its friends fail, and one of those is the sender. The node takes the letter 10 ms after its start, before it knows of that. The entry waits for a receipt that its sender cannot store, and other mail waits behind it. | A print in `passWitnessed` names that entry for 44 s. `TestALetterWhoseSenderCannotStoreItsReceiptHoldsUpNoOtherMail` does it with the default too, where the disks must fail while the letter crosses. |
| `--aim mail --from 735000424` | A friend that was given up returns, and the node catches up again. A deadline passes meanwhile. Its failure shows 5 ms after the catch-up, which the judge calls 0.6 s late. | By the trace of an earlier commit. The seed now passes, also with 40 dice. With its own, the offer waits for that catch-up. |

The first two are the known issue "Unread mail is not called delivered while no friend has room for it".
The third is "Mail waits if all of a node's friends stop writing just as it takes a letter". If that entry were shown, no other disk would know, and a lost disk could double it. Other entries cannot pass it, as cursors follow the log.

The fourth is a wait that the limit "A lost place" names. The judge's `outcomeDue` allows it only for a friend that is put back to an older disk, so another seed may be called late in the same way.
