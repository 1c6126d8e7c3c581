# A router's export read every photo for each part

**Found by** a tester, with `export_outlasts_the_page_on_a_router`. With 700 photos on a slow stick it took 181 s, and the page gives up after 135. 0.7 took 26 s.

**Cause.** Each part of the rows read all of the conversations and the inbox again, bodies too.

**Fix.** The first reading notes which messages each page of those has. A part skips the pages of which it wants none. The script's export takes 56 s.

**Test.** `TestAPartReadsOnlyThePagesThatHaveItsMessages`.

**Cost.** 8 bytes for each of those messages while an export runs. Each body is still read twice.
