# Steps of the guide failed as written (F36)

**Found by** the testers `operator` and `guards`.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `lost_certificate_of_replaced_node`, `restore_refuses_an_empty_data_disk` | `join` and `restore` took any `data/` for another's mail. | They go by the owner that it names, and by what is in it. | `TestAnEmptyDiskOrTheNodesOwnIsTaken` |
| `init_again_replaces_the_token` | `init` always wrote a token. | It keeps a sound one. | `TestInitAgainKeepsTheToken` |
| `package_cannot_read_the_list_under_sudo` | Root became the service's user before it read the list. | The list is read first. | `TestTheListIsReadAsTheCaller` |
| `words_before_a_card_hide_it` | "Voltmesh card" took the first letter of the marker that followed. | The version's digit is part of the marker. | `TestLinesSurviveChat` |

**Cost.** None. `inbox --exec` still runs as the service's user, on purpose, and docs/install.md says so.
