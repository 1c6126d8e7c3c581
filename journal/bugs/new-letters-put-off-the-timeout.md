# New letters kept a silent name from being looked up again

- **Found by** an audit of real processes on a ring. One pair's mail stood still for 36 s on a healed path, after its destination had lost its disk and come back.
- **Cause.** [A new letter](../adrift.md#the-restart) for a silent name has one datagram go at once, and that began the path's wait afresh. With letters under 4 s apart the path never timed out again, and only a timeout casts doubt on an address.
  A datagram *from* the silent name had always had the same effect.
- **Fix.** Neither puts off the timeout now. `TestNudgesPutOffNoTimeout` shows it.
- **Why it was missed.** 370 seeds of the search passed, and the test of the change wrote just one more letter.
