# A command gave the owner's token away, and an error quoted a password (F76, KL51)

- **Found by** a tester: kl51_command_gives_the_token_to_any_listener, typo_shows_a_forwards_password.
- **How it showed.** A program that had the API's port got `api.token`. A mistake in the settings put a forward's password in the log.
- **Cause.** Commands trusted the port. The error quoted the line.
- **Fix.** On each connection, a command first has the node answer a challenge with a MAC under the token. A socket in the folder would not have worked through a tunnel. The error gives only the line's number.
- **Test.** `TestACommandGivesTheTokenToNoOtherProgramOnThePort`, `TestAMistakeInTheSettingsQuotesNoValue`.
- **Cost.** One round trip for each connection. While a node of an earlier release holds the folder's lock, commands ask for no proof.
