# Refused settings gave no warning, and sound calls were refused (F165)

- **Found by** three testers. A node ran on with settings that it could not start with. `send --to-list` and `outbox` refused a token that can send. A `.local` name behind a firewall was said to have no machine.
- **Cause:** a failed reload was only logged. The commands asked for the status and the people, which they do not need. The answer to a multicast question comes by unicast, which a firewall does not connect with it.
- **Fix:** the mistake is a `folder_failing` warning until a reload works. The commands do without. The link's trouble names the firewall and the port.
- **Test:** `refused_settings_give_no_warning_until_the_blackout`, `commands_refuse_a_token_that_can_send`, `local_name_is_not_found_behind_the_usual_firewall`.
- **Cost:** the name is still not found until the firewall lets that answer in.
