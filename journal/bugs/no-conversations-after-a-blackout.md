# The page is told that no conversations are kept (open)

**Found by** a tester (a model): `restart_after_a_blackout_says_no_conversations_are_kept`. It fails on 9ca07a8 too.

**How it showed.** For 10 s after a restart the API said `kept: false`. Nothing was lost.

**Cause,** by reading. Mail that is sent alone raises `data.unmounted`, which `folder.DataPlace` takes for an absent disk. Conversations then start in the stand-in, and the next start answers before it has taken that over.

**Fix.** None has been tried.
