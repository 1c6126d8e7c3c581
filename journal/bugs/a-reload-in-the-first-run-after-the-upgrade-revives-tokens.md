# A reload under an old copy in the first run after the upgrade revives tokens

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** A token, a person's link and a forward were revoked under 9ca07a8. In the first run after the upgrade, the owner unpacked an earlier copy and reloaded. All three worked again, also after a restart. One more restart before the unpacking prevents it.

**Cause,** by reading. `logListsAll` is set only in `Learn`, which ran before this run wrote `unlisted` to the log. So `RestoredEarly` passes are numbered or listed as new.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `reload_in_the_first_run_after_the_upgrade_revives_tokens` is expected to fail.
