# Mail was freed before a forward had it

**Found by** a tester (a model): `new_forward_misses_mail_after_the_restart`, `status_says_mail_is_kept_for_a_forward_with_no_reader` and `ntfy_forward_alone_frees_a_photo`.

**How it showed.** A new webhook got 0 of 5 letters. A photo was freed though only a notification of it had gone out.

**Cause.** A forward held mail only once it had made its reader, and only an acknowledgement checked that somebody had whole messages.

**Fix.** `Readers.change` alone frees mail. Forwards hold it from the settings, and a reader's record says if it only notifies.

**Test.** `TestMailStaysUntilEachHolderHasIt`.

**Cost and what is left.** Forwards are not refused by a person's limit of two readers.
