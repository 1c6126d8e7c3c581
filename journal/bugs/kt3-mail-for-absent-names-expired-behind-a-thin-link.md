# Mail for an absent name was accepted, and expired behind a thin link (KT3)

- **Found by** the survey: in seed 750600368 at 60 nodes, 24 senders each accepted 384 KiB for a name that was off. It came back behind 10 kbit/s, and 5,486 letters missed their hour. All figures are simulated.
- **Cause.** A name whose way was never known had a fixed lead, whatever the deadline, and each such name had its own.
- **Fix.** A node remembers its thinnest way for a day, outside stubs. All those names together get what a 32nd of that link carries by the new letter's deadline. A few texts for each name are always taken, and so is anything while little waits.
  At 10 kbit/s that is 105 kB for an hour, and 2.5 MB for the usual day. And no debt trickles away while its way is overloaded, except a long alert's: with that too, a clinic's letter was refused as 2,200 homes returned.
- **Result.** That seed passes, and so do 760100499, 760100577 and 760100743, which had the same cause.
- **The side that was chosen.** [A lone sender cannot tell itself from one of a crowd](ka36-pieces-of-failed-letters-still-crossed.md). It now gets 429 for a second photo with a short deadline, which it can act on, where a crowd's mail used to expire an hour later.
- **Left.** A crowd of over 32, a crowd's first letters, and a thin link that no way has lately taken.
- **Tests.** `TestATownThatIsCutOffAcceptsNoMoreThanItsBridgeCarries`, `TestNamesThatAreOffShareTheirSendersPartOfAThinLink` and `TestAHomeCanWriteADaysMailToNamesThatAreOff`.
  Two tests need letters that fail in a backlog. Their senders now have only known a fibre, and what they demand is unchanged.
