# Connected nodes took themselves for a stub

All three were seen in the simulator. Such nodes have no count of their reach, ask for names as if across a radio, and give the hamlets around them no warden.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The study of the hurricane: a third of two towns that a wire joined, on 5 seeds of 12, for good | Two gates counted a growing network differently, and one took the other's exits. The radio was the shorter way, so those fields hid their own way round and kept that gate the lighter. | The lighter gate tells all, so the other sees landmarks that both reach by fast links. After 5 s of that it rests the link. | `TestNobodyIsInAStubWhileWiresJoinAll` |
| Tracing [regional fields](../regional-fields.md): the whole mainland, for seconds of a blackout | A stub tells its exits back. When one died, the gate took that echo, whose old label outweighed what was left. | For 30 s a gate takes no echo of an exit that it has given. Remembering only the present exits was not enough: in a blackout it picks one dying exit after another. | `TestADeadExitsEchoFromAStubMakesNoStubOfTheWorld` |
| The same, for 7 s | The blackout took a hamlet's gate too. Its last labels stood until the radio was declared dead. | Labels that came with this side's own weight count against it only once the friend has repeated them, unless they dwarf it. | `TestADeadFriendsExitsMakeNoStubOfTheWorld` |

**Cost.** A false stub of the first kind still lasts 5 s or more. Two large towns that are left with a radio may need one more crossing of it before the lighter gives way. Neither was measured.
