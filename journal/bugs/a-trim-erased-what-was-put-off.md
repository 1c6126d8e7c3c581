# A trim erased the mail of a friend that had returned

**Found by** a second reader, in the simulator. Two friends were given up, and one came back with unread mail. The node put off fetching that while the other was away.

**Cause.** The copy was meant to stay until its room was needed, but any trim sent the friend a floor above it.

**Fix.** Such a friend drops nothing while it has room. So its copy can grow to its limit, and the mail is still lost then.

**Test.** `TestOneOfTwoFriendsThatWereGivenUpBringsBackItsMail`.
