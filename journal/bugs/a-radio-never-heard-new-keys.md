# A radio never heard a revoked friend's new keys

- **Found by** a tester: `radio_never_hears_a_revoked_friends_new_keys`. 9ca07a8 has it too.
- **How it showed.** A stolen home was revoked and given a new machine. Its only friend had restarted meanwhile, and they never linked.
- **Cause.** A radio was opened only to send, and nothing is sent to a revoked friend.
- **Fix.** A radio is open while any friend in the settings has it, and is opened again each second if it fails.
- **Test.** `TestARadioIsHeardThoughNothingIsSentOnIt`. **Cost.** None.
