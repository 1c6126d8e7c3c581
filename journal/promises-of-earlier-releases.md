# What earlier releases promised, and the manual's size

A model compared the manuals of 0.5, 0.6 and 0.7, and listed 68 rows that were promised earlier and no longer. Most are changes that the changelog already gives with their steps. This is what became of the others.

| Rows | What was done |
|---|---|
| K14, K19, K4, LAB2, U10, I10, L5, T9, L22, BU16, P10 | Only the words had gone. The manual has them again. |
| C2, C3, PE13 | The pages contradicted the promises on cursors and on order. They no longer do. |
| RD4, PE1, X62, MEM3, OW1, P7, P11, P8, P14, P9, FW2, T10, K10, NA6, W10 | The change stays. The changelog's 0.7 now has its reason and its step. |
| K13, K20, MEM4, S1, S9, O4, O5, O14, FW17, FW18, BU2, TK5, P2 | They hold as the manual says, or the READMEs beside the code to which it links. |
| K1 to K3, D1, D4, D5, D15, T2 to T4, T8, O3, B2, B3, B5, D8, N5, NC16 | A half-open node, roles, people and couriers need them. `docs/promises.md` or the feature's page has each with its reason. |
| T11, D18, LK3 | These are figures and open bugs, and stand with those. |
| L2 | "On two cores" was not measured again, so it stays out. |

The four things that [a storm's judge lets pass](record-of-floods-and-roles.md#what-the-judge-lets-pass) (KU17) are now in the manual. None was changed in the code.

## The size

The manual had grown from 28,479 words to about 31,400, by `wc -w README.md docs/*.md`. It was brought back in three ways:

- About 1,300 words of internals moved to the READMEs beside the code: the wire protocol, the lab's files and report, and details of routing and mail.
- What two pages said, one now says.
- Tables whose cells were sentences became lists. Their bars count as words, which accounts for about 430.
