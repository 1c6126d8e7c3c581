# Lost entries were not all sent again until somebody read the inbox

- **Found by** the fault search, seed 74102944. 17,000 letters waited for over two minutes, until the client's first look. (T4)
- **How it showed.** A destination's only friend is full, and nobody reads. It loses its disk. The sender sends some of the letters with receipts again, and then stops.
- **Cause.** Later letters had begun to leave before the loss, and kept their part of the window. The destination says nothing of entries with no copy until a sender's window is nearly full of them, which it then never was.
- **Fix.** When letters with receipts go back to the front, those behind them give up the window and are asked about.
- **Test.** `TestLostEntriesAreSentAgainThoughLaterLettersFillTheWindow` failed before.
- **Cost.** One more question for each of those letters.
