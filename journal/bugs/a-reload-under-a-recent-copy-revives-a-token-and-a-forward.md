# A reload under this version's old copy revives api.token and a forward

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** The owner unpacked a copy of the folder under a running node, reloaded it and restarted it. A deleted forward got all unread mail and freed it, and the replaced `api.token` got 200. Without the reload, both stay revoked.

**Cause,** by reading. `revocations` is loaded once in a process, so a reload does not see that it went back. `Register.change` takes the forward as given again by hand. `saveRegister` then overwrites the old file, which was the next start's only sign of an old copy.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `todays_copy_unpacked_before_a_reload_revives_token_and_forward` is expected to fail.
