# A forward that was changed from ntfy freed mail which it had never sent

**Found by** a tester (a model): `forward_changed_from_ntfy_frees_unread_mail`. The fix of F85 caused it.

**How it showed.** A table kept its name and became a webhook. Photos that had only rung the phone left the inbox.

**Cause.** The cursor of notifications was read as one of whole messages.

**Fix.** Such a forward starts over at the oldest message. A late acknowledgement of the old one is dropped.

**Test.** `TestAForwardThatOnlyNotifiedStartsOverWhenItTakesWholeMessages`.
