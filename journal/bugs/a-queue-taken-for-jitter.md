# A queue was taken for jitter

After prices got shorter steps, `TestLinkCopesWithAMissingOrWrongRate` overflowed a radio's buffer 155 times and not 12. So did 12 of 24 simulated seeds, with 74 or more, where none had.

- **Cause.** A parcel counted as alone, though one that had been given up was still queued ahead of it. Its 123 ms went into the jitter. The longest bearable round trip then
  passed that of a full buffer, and nothing else shrinks a window. Prices only changed the timing.
- **Fix.** When a missed parcel that had company turns out to be only late, those behind it were not alone. No seed overflows more than 14 times.
- **Failed.** A bound on what one sample may add pinched links with 600 ms of real jitter. The rule for long queues too made a letter late on a radio that falls back to 2 kbit/s, so it is only for short ones.
