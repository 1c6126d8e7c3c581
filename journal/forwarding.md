# Forwarding, and ntfy's stream

A forward is a named reader inside the daemon. Its cursor so has the mail's copies, and mail gains no rule.

| Choice | Other option, and why it lost |
|---|---|
| Acknowledge each message | A page at a time is faster, but a crash repeats the page, and a phone rings for each. One at a time drained 500 messages at 339 a second, on real processes on a busy machine, in one run. On a radio each also waits for a friend's round trip. |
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
