# Failed letters shut their writer up for good (F79)

- **Found by** a tester: declined_member_stops_a_nodes_invitations, repeated_invitations_stop_all_invitations, failed_mail_shuts_a_person_up_for_good.
- **How it showed.** After 4,096 unconfirmed letters, the porter or a person could send nothing. A declined member could cause that from afar.
- **Cause.** Each counted against its writer's share for ever, and the porter wrote a new refusal for each repeat.
- **Fix.** Failed letters count only against the node, which abandons the oldest when it must. A refusal waits until the one before has ended.
- **Test.** `TestAPersonsFailedLettersTakeNoneOfHerShare`, `TestAPestThatTakesNoMailIsWrittenToOnce`.
- **Cost.** One person's failed letters can now bring the node to abandon older ones of others, which stay `unconfirmed`.
