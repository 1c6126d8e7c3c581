# The authority gave a name twice, or under a false key (O3, O4)

**Found by** the tester `t-operator`, with `refused_create_lets_a_name_be_given_twice.py` and `flipped_authority_key_burns_names.py`.

**Causes.** `network create` made an empty `issued/` before it refused, which hid the loss of the real one. And any 32 bytes are a key, so a flipped bit made another authority.

**Fix.** `issued/` is made only with a new key. The key must have issued one of the certificates on record, if there are any.

**Tests.** `TestCreatingAgainDoesNotHideALostRecord`, `TestADamagedAuthorityKeyIssuesNothing`. **Cost.** One more file is read.
