# A catch-up kept bulletins from phones

- **Found by** a tester: `catch_up_keeps_bulletins_from_phones`.
- **How it showed.** A phone on `mail,bulletins` got no warning for as long as a friend of its node was off.
- **Cause.** The stream needed both topics, and a person's also needed the list of people.
- **Fix.** While the mail is closed, a stream gives bulletins alone. It ends when the mail opens, and the phone comes again with its `since`.
- **Test.** `TestAPhoneGetsBulletinsWhileItsNodeCatchesUp`.
- **Cost.** A phone that got a bulletin meanwhile gets its unread mail again.
