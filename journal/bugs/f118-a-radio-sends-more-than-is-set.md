# F118, KL52: a radio sends more than is set or stated, and its status misleads

- **Found by** testers at 9ca07a8: `kl52_restart_renews_the_airtime`, `idle_direwolf_uses_a_tenth_of_the_channel`, `idle_radio_leaf_fills_the_channel`, `foreign_frame_says_upgrade_this_node`, `shared_radio_says_swap_cards`.
- **Causes:** the account lived in memory. Heartbeats knew of no key-up. A node with one anchor said hello every 6 s on any way. All on a channel share one address, so overheard frames were blamed on a friend.
- **Fix:** serial/ledger.go writes the account before the frame goes. Heartbeats go by the measured key-up, and `keyup_ms` counts it against the limit. Those hellos go by the way's rate. A channel's address names nobody.
- **Tests:** `TestRestartsRenewNoAirtime`, `TestALeafWithOneAnchorLeavesItsRadioIdle`, `TestWhatIsOverheardOnAChannelBlamesNoFriend`, `TestARadioThatIsSlowToKeyUpDoesNotJamItself`.
- **Cost:** a write for each sixteenth of an allowance, and a restart forfeits a sixteenth. On a radio, `other_key` is no longer reported.
- **Two more renewals:** a lost folder, and a clock that was set forward across a reboot. A restore, or `init` around an old key, now writes a spent account. After a reboot only the uptime pays a debt, so the file also follows a debt down. `TestNeitherARestoreNorAClockThatJumpsAtABootRenewsAirtime` shows both. A restored node's radio thus earns its airtime first, over 20 minutes, and a debt outlasts a blackout.
- **Left:** an old image, or a failed write that mends before a restart, renews up to one allowance. At its first frame such a node looks like one that has sent nothing. Starting every boot with nothing in hand would end that, but delay mail after each blackout. The measured key-up is not charged: it includes waits for a free channel.
