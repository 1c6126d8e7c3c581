# Two homes with one name and one stamp went unnoticed (KW1)

- **Found by** the namesakes' scripts, which failed once in 63 runs.
- **Cause:** an anchor trusted a stamp of 6 bits, and the cross-check that finds the rest needs more than three landmarks.
- **Fix:** among three landmarks or fewer, a hello carries the whole record. In the study that proposed this, 6 of 6 real runs warned, and 0 of 2 without it.
- **Test:** `two_homes_get_one_name`, case `same-stamp`.
- **Cost:** one record for each anchor in a small network. A stub sends none.
