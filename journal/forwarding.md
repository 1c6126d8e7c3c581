# Forwarding, and ntfy's stream

A forward is a named reader inside the daemon. Its cursor so has the mail's copies, and mail gains no rule.

| Choice | Other option, and why it lost |
|---|---|
| Acknowledge beside the sending, each time all that the server has taken | At first each message waited for its own acknowledgement. On loopback that drained 339 a second, which hid that it costs a friend's round trip. With the friend 40 ms away, `BenchmarkForward` drained 11.4, 11.5 and 11.3 a second, and now 1,377, 1,374 and 1,351, on real processes, in alternate runs. A crash or a stop repeats what was sent in the last two round trips. A page at a time would repeat the page, and a phone rings for each. |
| Never skip a message | Giving up after a 4xx would lose mail for a mistyped token. The owner can skip. |
| Follow no redirect | Go turns a POST into a GET on a 302. A Wi-Fi's login page would then answer 200, and the message be freed. |
| An ntfy forward never frees mail alone | It cuts texts at 4,000 bytes and drops photos. As the only reader it would have destroyed them. So it makes `default` a reader if there is no other. |
| A deleted table leaves its reader | Removing it would free mail on a slip of the editor. The status names it after an hour. |
| Bulletins have their own loop, and their cursor is a plain file | Behind mail they would wait for a backlog. A lost file only repeats those in force. |
| `net/smtp` | A mail library would write the ten lines of headers, but the program is already too large for routers. Its size was not measured. |

## The stream

ntfy's apps acknowledge nothing, so a subscription cannot be a reader: a lost phone would hold mail for ever. It shows what is in the inbox.
`since=ID` goes by the inbox's order and not by time, as a letter that waited a day has an old time and arrives last. Finding the id reads the unfreed mail, one message at a time.

ntfy 2.21.0 is both the server and the client in the tests, beside Debian's `webhook` and `aiosmtpd`. Not tried: the phone apps, and SMTP with TLS or a password.
