# One long letter blocks a way with small frames (N16)

**Seen.** A way dropped UDP payloads over 508 bytes. Pings crossed, so the link showed `up`, but one letter of 1,000 bytes was sent for ever and all mail waited behind it.

**Cause.** A link did split parcels that kept missing, but into one size, of 492 bytes, which makes a payload of 528. Nothing took note when parts missed too.

**Fix.** The same evidence is now kept twice: for flights over 400 bytes, and for those over 163. The first makes up to three equal parts, and the second up to eight, which fit a payload of 200.
A transport that states a small MTU skips the search.

- 891f273 drops frames of more than three parts. So a link asks before it sends those, in a field that the old version skips. It asks only when it needs to, so other links carry no more bytes.
- That version would also join parts of two splits into one wrong parcel. So no parcel is split in two ways that both have three parts or fewer.
- Toward 891f273, frames of 437 bytes therefore work. That node's own long parcels still need 528.

**Not chosen.** Falling back to fine parts without asking would turn each wrong guess into losses at an old friend, and wrong guesses are common after cuts. A search for the exact MTU would save
at most a fifth of the bytes, and need more states.

In the simulator, four letters cross within 30 s in each of 128 runs: frames of 200 to 508 bytes, 20 to 1,000 kbit/s, up to 10% loss, narrow from the start or later.

**Left.** A call, by which a restored node learns of a newer friend, is not split, and does not cross such a way.
