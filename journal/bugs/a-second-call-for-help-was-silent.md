# A second call for help was silent on a full page

**Found by** a tester, in Chromium. Version 0.7 has it too.

**How it showed.** A home answered a roll call, and wrote "thanks". The operator looked. Its later "trapped, water rising" neither rang nor showed, if the page was full or had never been started.

**Cause.** Such a page knows a call only by the tally, which said that the home had written since and no more.

**Fix.** A recipient has `last_word`, which changes with each message, and the page rings for each new value. No field that was there could tell the two apart.

**Test.** The script `second_call_for_help_is_silent_on_a_full_page`.
