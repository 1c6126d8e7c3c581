# KB30: a node that had been off exchanged mail with a stolen key before the notice came

- **Known from** journal/stolen-keys.md, where it lasted under a second.
- **Cause.** Mail began as soon as friends had answered, while the comparison of notices was still going on. With a long list on a slow link, that takes seconds.
- **Fix.** In the first 10 s of a boot, a node hears no mail while a friend with other notices is still sending them. With no answers it sends no letter either.
  Holding back the link itself would not help, since the stolen node is the other end of the link that matters, and can claim to have no notices.
- **Test.** `TestANodeThatWasOffHearsOfARevocationBeforeItsMailFlows`, which failed on all three seeds.
- **Cost.** Up to 10 s after a start, and only if a friend's notices differ.

**What is left.** A node that reaches only the stolen friend cannot tell a history in which that key was revoked from one in which its other friends are merely off. Mail must flow in the second,
so it flows in both. It is the same if an honest friend's link comes up over 2 s after the stolen one's, as in 20 of 40 seeds on a link of 300 ms.
`TestANodeThatIsCutOffFromANoticeShunsTheStolenKey` shows it.
