# A catch-up kept bulletins from phones

- **Found by** a tester: `catch_up_keeps_bulletins_from_phones`.
- **How it showed.** A phone on `mail,bulletins` got no warning for as long as a friend of its node was off.
- **Cause.** The stream needed both topics, and a person's also needed the list of people.
- **Fix.** While the mail is closed, a stream gives bulletins alone. It takes up the mail when that opens.
- **Wrong guess.** The first fix ended the stream then. A tester showed that a client with no `since` misses the mail that had waited: `stream_ends_as_the_waiting_mail_comes`.
- **Test.** `TestAPhoneGetsBulletinsWhileItsNodeCatchesUp`.
- **Cost.** A client that subscribes meanwhile with no `since` gets all unread mail.
