# F118, KL52: a radio sends more than is set or stated, and its status misleads

- **Found by** testers at 9ca07a8: `kl52_restart_renews_the_airtime`, `idle_direwolf_uses_a_tenth_of_the_channel`, `idle_radio_leaf_fills_the_channel`, `foreign_frame_says_upgrade_this_node`, `shared_radio_says_swap_cards`.
- **Causes:** the account lived in memory. Heartbeats knew of no key-up. A node with one anchor said hello every 6 s on any way. All on a channel share one address, so overheard frames were blamed on a friend.
- **Fix:** serial/ledger.go writes the account before the frame goes. Heartbeats go by the measured key-up, and `keyup_ms` counts it against the limit. Those hellos go by the way's rate. A channel's address names nobody.
- **Tests:** `TestRestartsRenewNoAirtime`, `TestALeafWithOneAnchorLeavesItsRadioIdle`, `TestWhatIsOverheardOnAChannelBlamesNoFriend`, `TestARadioThatIsSlowToKeyUpDoesNotJamItself`.
- **Cost:** a write for each sixteenth of an allowance, and a restart forfeits a sixteenth. On a radio, `other_key` is no longer reported.
- **Two more renewals:** a lost folder, and a clock that was set forward across a reboot. A restore, or `init` around an old key, now writes a spent account. After a reboot only the uptime pays a debt, so the file also follows a debt down. `TestNeitherARestoreNorAClockThatJumpsAtABootRenewsAirtime` shows both. A restored node's radio thus earns its airtime first, over 20 minutes, and a debt outlasts a blackout.
- **Left:** an old image, or a failed write that mends before a restart, renews up to one allowance. At its first frame such a node looks like one that has sent nothing. Starting every boot with nothing in hand would end that, but delay mail after each blackout. The measured key-up is not charged: it includes waits for a free channel.

## An old copy of the folder

- **Cause:** the account was believed, whoever had put the file there.
- **Fix:** an account is spent if its file was born over a second after it was written. All are spent if the store finds that it is a copy, which covers a folder from before there was an account.
- **Tests:** `TestAnOldCopyOfTheLedgerRenewsNoAirtime`, `TestAnOldCopyOfTheFolderRenewsNoAirtime`. The first one's former body is `TestAnOldImageRenewsNoAirtime`.
- **Cost:** a node that is moved to another disk earns its airtime first, like one that is restored.
- **Failed guesses:** the file's change time cannot serve, as OpenWrt's start script runs `chown` on the folder. Spending at every suspect store made a first letter after a lost `data/` take 60 s instead of 9 s (real processes, 9,600 bit/s, 10%, three runs each).
- **Left:** a copy that leaves neither sign. That is an image, or a copy without `data/` that has no account, is written over the old file, or lies on a file system with no birth times.
- **Two histories:** a machine is imaged while off, with its allowance whole, and starts an hour later. In one past it was off throughout. In the other it ran, used all, and has had the image put back. Its disk and clock are the same, and its only friend can hear of it only by that radio, and may have heard none of those frames. A wait is right only in the second: mail is to wait when the airtime is used up, and to flow within 30 s of an outage otherwise. It would cost the 60 s above after every blackout.
