# A repeated bulletin showed twice

**Seen** on real processes at 03172fc. A bulletin with a key spread, and its sender lost power before saving it. The client repeated the call just after the start. It got a new id, every cursor got the text again, and its age began anew.

**Cause.** The topic followed from the key, but the repeat had a higher number, and so passed for a replacement.

**Fix.** A bulletin says, under its signature, whether it replaces another. Two that begin one topic are a call and its repeat: they have the same id, and the *lower* number stands, also at the sender once it hears.
Any replacement or withdrawal outranks both. So a repeat cannot renew a bulletin, or bring one back, at a node that has the first.

| Not taken | Why |
|---|---|
| Save before spreading | A slow disk would hold up a warning, and a restored one would still cause the double. It was [added later](an-outdated-file-brought-a-bulletin-back.md), with a limit of 2 s. |
| Only take the id from the terms | The age would begin anew, and an ended bulletin would come back. A replacement that only renews the time would get no new id. |
| The lower number stands only if the terms are equal | The first, its withdrawal and the repeat would each outrank the one before, in a circle. |
| The topic is the key alone | Another text under a forgotten key would be accepted, and dropped by everyone. So the terms are half of the topic. |

**Left.** Until a friend gives it the first, the sender shows the repeat with its own age, as do nodes that have heard only from it.
