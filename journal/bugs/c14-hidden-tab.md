# C14: a hidden tab rang minutes late

**Found by** the tester of the clients, in Chromium with its usual throttling.

**Cause.** The pause of 10 s was ten timers, and a browser allows a hidden tab one a minute.

**Fix.** It is one timer, which showing the tab cuts short. It costs nothing.

**Test.** "a hidden tab rings within a minute", in mishaps.test.js, which stretches each timer.
