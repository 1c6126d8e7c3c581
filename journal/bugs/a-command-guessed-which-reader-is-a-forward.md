# A command guessed which reader is a forward

- **Found by** a tester: `named_reader_needs_the_whole_folder` and `skip_from_another_folder_skips_all`.
- **How it showed.** From a folder with only a token, `inbox --reader NAME --ack` failed, which a fix had caused. With a few more settings there, it skipped all of a forward's mail.
- **Cause.** The command looked for forwards in its own folder.
- **Fix.** The node says so, with `forward` in the page.
- **Test.** `TestSkippingForAForwardTakesOnlyTheRefusedMessage`. It replaces the test that demanded a refusal while the settings have a mistake: just one message must be skipped then too.
- **Wrong guess.** The first fix skipped all at a node of 9ca07a8, as a second reader showed: `upgrade_skip_takes_all_of_a_forwards_mail`. Such a node is reached only from its own folder, so there the command still reads the settings.
- **Cost.** One more field.
