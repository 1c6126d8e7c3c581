# A radio that had just failed passed for a full one

**Found** by tracing each refusal in the hurricane with hamlets, in the simulator. Offers got 429 in the seconds after the blackout, with no link overloaded.

**Cause.** It takes seconds to give up a link of 3 kbit/s. Its queue stands still meanwhile, so its measured rate fell to nothing, and a dozen texts showed the highest load. Every field that led there carried that.

**Fix.** The queue of a slow link that has fallen silent is no load. Half-duplex radios and those with no airtime left are judged as before.

**Test.** `TestARadioThatHasJustFailedIsNotTakenForOverloaded`.
