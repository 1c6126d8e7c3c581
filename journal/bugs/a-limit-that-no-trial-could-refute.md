# A limit that no trial could refute

`TestMailLeavesAFastLongLinkThatLosesMostPackets` passed by luck. On 6 seeds of 24, letters took over 100 s, on a wire of 10 Mbit/s that was held to 17 kbit/s.

A link tries a limit when it loses more than usual, and drops the limit if it still does. With a usual loss of 0.9, hardly any round can lose more. So a limit that chance had begun passed its trial, and at that rate the rounds that raise it took many seconds each.

| Rule | Seeds of 24 with a letter over 30 s |
|---|---|
| A trial fails at a loss over a half | 3, as one trial followed another |
| No trial while the usual loss is a half or more | 0, but real policers then went unfound |
| **That, only on a ruined link** | 0 |

The usual loss fades, so such a link still tries a limit about once a minute.
