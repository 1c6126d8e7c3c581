# Tokens with limited rights, and the listener for the Wi-Fi

**Problem.** One token allowed everything. Prometheus needed it, and so did every phone, which could then remove the node's friends. Shutting one device out took a new token for all, and a restart.

These options were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a call's right is stated | In its row of the route table, where it cannot be left out. A row with no right refuses the owner too. A test holds each row against the OpenAPI document, with all 15 sets of rights. | Rules by path or method: a new call would silently get some right. |
| Where tokens are kept | A file for each, with a hash. Revoking is an unlink, which a full disk allows, and damage costs one token. | One file needs room to revoke. The settings are in backups, so a restore would undo revocations. The mail log is closed during a catch-up, when the metrics matter most. Signed tokens still need a list of the revoked. |
| How the node learns of a change | The command tells it, as for friends, and exits only after that. | Reading the disk at each call stalls the API with the disk, and ends no waiting call. |
| Whether `admin` includes the rest | No. Whoever looks after the links need not read the mail. | |
| A bulletin | Needs `admin`, since it rings in every home. | `send`, which every phone has. |
| `api.token` on the Wi-Fi | Refused, so that nobody puts it on a phone. | Taking it with fewer rights: it would cross the air all the same. |
| A fault of that listener | The node runs without it, and never falls back from TLS. | Refusing to start: a deleted certificate would stop a relay. |

**A call in progress.** Each token has a context that ends with it. A call that only reads then gets 401 at once, and so does an offer once the rest of its body has come. A call that has acted gives
its true answer, since 401 would say that it had not.

**Basic authentication** is taken but never asked for. A browser that was asked would remember it, and add it to other sites' requests.

**Cost.** The stripped program for amd64 grew from 13291 to 13717 kB, with the server's half of TLS.
In one run on a real process, 400 waiting calls that were opened at once over TLS took its private memory from 2.5 to 24 MiB. One of them was cut off, probably because handshakes count as unfinished headers.

**For people later.** A person's token is one more field in `access.Token` and its file. Every handler can get its caller from the request. This version refuses a token's file that has a setting
which it does not know, so it cannot mistake such a token for one of the whole node.
