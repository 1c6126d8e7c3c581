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

## After the fix, the Wi-Fi hung up on its own subnet

- **Found by** a tester: wifi_hangs_up_on_its_own_subnet. A phone on 100.64.1.0/24 was refused, and `wifi on` printed 127.0.0.1.
- **Cause.** Only private IPv4 addresses counted as the house.
- **Fix.** So does the subnet of the address that was called, unless the machine also has a private IPv4 address: a router's outside looks just the same. `wifi on` says whom it answers.
- **Test.** `TestTheOwnSubnetIsTheHouseExceptOutsideARouter`.
- **Cost.** A server with only a public address answers its subnet. A machine with both kinds must name the address. `--address 0.0.0.0:7119` is saved exactly as the default is, so it too answers only the house.
