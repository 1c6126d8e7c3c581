# A command gave the owner's token away, and an error quoted a password (F76, KL51)

- **Found by** a tester: kl51_command_gives_the_token_to_any_listener, typo_shows_a_forwards_password.
- **How it showed.** A program that had the API's port got `api.token`. A mistake in the settings put a forward's password in the log.
- **Cause.** Commands trusted the port. The error quoted the line.
- **Fix.** On each connection, a command first has the node answer a challenge with a MAC under the token. A socket in the folder would not have worked through a tunnel. The error gives only the line's number.
- **Test.** `TestACommandGivesTheTokenToNoOtherProgramOnThePort`, `TestAMistakeInTheSettingsQuotesNoValue`.
- **Cost.** One round trip for each connection. While a node of an earlier release holds the folder's lock, commands ask for no proof.

## After the fix, commands refused nodes that they used to reach

- **Found by** a tester: command_refuses_a_node_it_used_to_reach, from a folder with only `api` and `api.token`. A limited token there never worked, nor did a node of 9ca07a8. Both were called "not running".
- **Cause.** The proof was only under the owner's token, and an earlier release has none.
- **Fix.** The challenge names its token by 8 bytes of the digest, and the node proves a limited one under the whole digest, on the Wi-Fi too. Where no proof comes, the error says so, and what to do.
- **Test.** `TestANodeProvesItselfToALimitedToken`. `TestACommandGivesTheTokenToNoOtherProgramOnThePort` pins the refusal and its words.
- **Still refused:** an earlier release, from any folder but its own, so the script passes only with FAULT_CASE=limited. In one history the tunnel ends at such a node, and in the other at a program that copies its answers. No answer depends on the token until that is sent, so a command cannot tell them apart.
