# A benchmark fails CI on a busy machine

**Found by** a run of CI beside an audit. `BenchmarkDeadlinesThatFallTogether` had not offered its 50,000 letters within 29 s, and asked for deadlines under 1 s, which the API rightly refused.

**Fix.** It asks for 1 s at least. It has no limit to meet, and such a machine now shows in the lateness that it reports.
