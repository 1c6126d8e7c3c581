# A program took mail before a connected phone saw it

- **Found by** a tester: `stream_misses_mail_that_a_program_takes`.
- **How it showed.** A backlog of 1,000 came while `inbox --follow --ack` ran, and the phone missed part of it.
- **Cause.** A stream reads the inbox one message at a time, and holds nothing. The program read a page and acknowledged it.
- **Fix.** An acknowledgement first waits until that inbox's open streams have sent all. To make a stream a reader instead would let a phone in a pocket fill the inbox.
- **Test.** `TestAnAcknowledgementWaitsForAPhoneButOnlyOnceForOneThatStalls`, and the script.
- **Cost.** An acknowledgement waits for up to 2 s, once, for a phone that has stalled.
