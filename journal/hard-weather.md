# The slowest letters in hard weather

**Problem.** In a plain storm p99 is 1.3 times the floor for three crossings. When streets lose power, relays die or fast links fade, it was 2 to 11 times.
Traces of the slowest letters showed four causes: a start's wait for a witness of its clock, slow radios that turned off all overlap, a sender's timeout after a lost packet, and the wait at a dead link.
