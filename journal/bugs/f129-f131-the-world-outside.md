# Seven faults where the node meets other people's software

- **Found by** a tester, with real servers and Chromium. No real phone or router was tried.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| WebSocket stalled on a path that silently drops packets over 1,492 bytes. Photos were pending after 120 s. | After a loss, TCP joins short packets into full segments. | Links and forwards keep TCP's packets within 1,280 bytes. One upgraded end is enough. The photos took 6.4 s on real processes. | `TestEitherEndKeepsTheOthersSegmentsShort` |
| `pi.local` was never found, and the status gave no cause. | Multicast DNS is in the C library, which the program lacks. | It asks the house's IPv4 networks if the usual look-up fails or takes 2 s. Any failed look-up is the link's trouble. | `TestNetworkFindsALocalNameInTheHouse` |
| An open page went deaf after a week. | Chromium's consent to the certificate lapses, and it asks again only at a load. | The page says to reload it, and has a button. | `consent.test.js` |
| Phones rang minutes late after a restart. | ntfy's Android app does not dial again after a closing frame. | Only a poll ends with one. | `TestOnlyAPollEndsWithAClosingFrame` |
| A bulletin waited 32 s to over 120 s behind a backlog. | Messages took each request that the rate limit allowed while it paused. | It is offered again before each message. Six took 1.8 to 3.8 s on real processes, and no letter passed. | `TestBulletinsGetTheNextRequestsThatARateLimitAllows` |
| A refused password failed seven logins in 16 s. | It was retried like an outage. | Pauses of 30 s to 15 minutes, which forwards with one account share. | `TestForwardsThatShareARefusedPasswordGiveItOnce`, `TestARefusedTokenIsTriedRarelyAndTheMailStays` |
| An emailed photo had no file name. | None was given. | The id, with an ending from a short table of kinds that a desktop does not run. | `TestAnAttachmentHasANameThatADesktopCanOpen` |

## Options that lost

These were weighed, and not built.

- **A library for multicast DNS.** Package net's resolver already writes the question and reads the answer, once it is given a socket that multicasts. That needs no new decoder or dependency.
- **Reloading the page by itself.** A script cannot tell a refused certificate from a node that is off, where a reload would take the bulletins off the screen.
- **Holding all mail while a bulletin waits.** A webhook that answers only bulletins with 503 would stop the mail.
- **Taking 403 as a refusal of the account.** A firewall may forbid one message, which would then hold bulletins up. So a 403 pauses only its item.

## Costs

- A tablet that nobody looks at still needs a person each week, unless the node has a certificate that it trusts.
- A server that has refused good credentials for a while gets its mail and bulletins up to 15 minutes late. A restart ends the pause.
- A message can still pass a bulletin if the rate limit lifts between their two requests.
