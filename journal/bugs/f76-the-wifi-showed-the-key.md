# The Wi-Fi showed the node's key, tokens and mail (F76, KL50)

- **Found by** a tester: kl50_setup_shows_the_key_to_the_wifi, setup_ignores_the_houses_address.
- **How it showed.** A record of the set-up's traffic restored the node's key. `setup --address` changed nothing at a node that already waited.
- **Cause.** The listeners spoke only plain HTTP by default, to any address, and the set-up link was logged. The set-up's file was read once.
- **Fix.** The node makes a certificate, and prints only `https` links. One port takes both kinds, by the first byte, so programs that use plain HTTP go on working. Once the set-up's code has come in the clear, it gets no backup, also after a restart. A listener on all addresses answers only the house. The set-up follows its file.
- **Test.** `TestASetupCodeThatCrossedInTheClearGetsNoBackup`, `TestASetupPageThatIsServedFollowsANewAddress`, `TestOnlyTheHouseIsAnsweredUnlessAnAddressIsNamed`. restored_node_says_covered_with_no_copy now makes its three set-up calls by TLS.
- **Cost.** Each browser warns once. Whoever poses as the node on the Wi-Fi, and gets past that warning, still reads what is sent to it.

## After the fix, phones cut each other off

- **Found by** a tester: many_phones_cut_each_others_tls. Past about 150 connections between greeting and request, the oldest were dropped.
- **Cause.** A handshake's bytes counted as an unfinished header, and all links now use TLS.
- **Fix.** A handshake's first 4 KiB are free, and the count begins anew after it. The allowance alone would have let a short greeting leave the rest to a header, which takes 20 times its size.
- **Test.** `TestAHandshakeIsNoUnfinishedHeader`.
