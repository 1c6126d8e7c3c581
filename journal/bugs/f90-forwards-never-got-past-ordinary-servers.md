# Forwards never got past ordinary servers or a slow uplink (F90)

**Found** by a tester at 9ca07a8: `photo_on_a_slow_uplink_stops_a_forward`, `email_never_logs_in_without_auth_plain`, `email_greets_as_localhost` and `email_never_starts_tls_near_by`.

**Cause.** A try had 30 s whatever its size. The client greeted as `localhost`, knew only PLAIN, and started TLS only where it required that itself.

**Fix.** A try has a minute, doubled after each timeout, plus its bytes at 2 kbit/s. The greeting is an address literal, and LOGIN and CRAM-MD5 work. TLS is used wherever it is offered; where clear text is allowed, any certificate will do.

**Tried.** `wneessen/go-mail` has the mechanisms, but brings Unicode tables and NTLM into the routers' program for the sake of LOGIN. A limit on progress was not built, since the kernel's buffer hides it.

**Cost.** A server that hangs is noticed after a minute or more. **Tests.** `TestASlowUplinkOrServerGetsTheTimeThatItNeeds`, and `TestEmailReachesAServerThatWantsTLSAPasswordAndAFullGreeting` against Debian's aiosmtpd.
