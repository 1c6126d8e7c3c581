# A forward freed a program's first mail (F148)

- **Found by** a tester. Beside a webhook, the guide's program got one of its first five letters.
- **Cause:** the reader `default` existed only from its first acknowledgement.
- **Fix:** a read that names `default` adds it, and `inbox --exec`, `--ack` and the examples name it. A read with no name still adds nothing: a glance beside a forward would otherwise keep all mail for good. A first read with a bad cursor no longer adds its reader.
- **Test:** `forward_takes_the_first_mail_of_a_running_program`, and its case `fails`.
