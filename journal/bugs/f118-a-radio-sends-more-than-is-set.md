# F118, KL52: a radio sends more than is set or stated, and its status misleads

- **Found by** testers at 9ca07a8: `kl52_restart_renews_the_airtime`, `idle_direwolf_uses_a_tenth_of_the_channel`, `idle_radio_leaf_fills_the_channel`, `foreign_frame_says_upgrade_this_node`, `shared_radio_says_swap_cards`.
- **Causes:** the account lived in memory. Heartbeats knew of no key-up. A node with one anchor said hello every 6 s on any way. All on a channel share one address, so overheard frames were blamed on a friend.
- **Fix:** serial/ledger.go writes the account before the frame goes. Heartbeats go by the measured key-up, and `keyup_ms` counts it against the limit. Those hellos go by the way's rate. A channel's address names nobody.
- **Tests:** `TestRestartsRenewNoAirtime`, `TestALeafWithOneAnchorLeavesItsRadioIdle`, `TestWhatIsOverheardOnAChannelBlamesNoFriend`, `TestARadioThatIsSlowToKeyUpDoesNotJamItself`.
- **Cost:** a write for each sixteenth of an allowance, and a restart forfeits a sixteenth. On a radio, `other_key` is no longer reported.
- **Left:** a lost folder, a clock that is set forward across the restart, or a failed write that mends before it, renews up to one allowance. The measured key-up is not charged: it includes waits for a free channel.
