# Joining with no terminal

**Problem.** Thirty homes with six friends each took 300 commands and 240 long pastes, and every home needed a terminal. The anchor was Delta Chat: scan a code, see who it is, tap.

The options were reasoned, and only the chosen ones were built.

## Invitations

| Question | Chosen | Rejected |
|---|---|---|
| How they travel | As mail from and to the person `-`, the porter, which has a fixed tray. So no reader sees them, they have one person's limits, and 891f273 is shown nothing. No token can write as the porter. | A media type on plain mail: 891f273 shows the body, every reader must filter it, and any phone that may send could speak for the owner. |
| How many letters | Three, and the cards go in the last two. | Two: an acceptance that crosses a withdrawal leaves a friend who never links, and every catch-up waits for it. The invitation would also give an address to a mistyped name. |
| Where they are kept | In one file beside the friend list, saved before each effect. | Notes in the log: they would come back after a lost disk, while the friend list comes from a backup. |
| Floods | One place for each name, 64 in all, and no answer unless the owner has spoken of that name. An owner can still invite a name that found no room, as two invitations make an agreement. | Leaving them in the tray: one sender fills it. |
| The address, for one tap | The setting `address`, or else the source address towards the present friends. | All of the machine's: each router would offer its 192.168.1.1. What friends see: it needs the wire, and a NAT's mapping seldom admits others. |

A test of 2,000 random histories, with kills before and after each effect, found one fault. Both owners withdrew, and then each accepted the other's stale invitation. Each ignored an acceptance of a word that was gone, so both waited for 14 days. Such an acceptance now counts as an invitation.

Freeing the porter's letters, or a person's, made a node believe that some program reads its own mail. A forward that was added later then waited for that program for ever. A note now says that only other trays have freed mail.

## Setting up

| Question | Chosen | Rejected |
|---|---|---|
| Who may claim a node | Whoever has a random code, which the installer and the log show. It ends with the setup. | The first caller, or a window after boot: a neighbour wins after a power cut. |
| When the page is served | Only if the folder has `setup.toml`. | Whenever the folder is empty: a disk that is away would look like a new node. |
| The phone's rights | A new right, `friends`, which counts on the Wi-Fi. | `admin` there: tokens that exist would gain power. |
| Who makes its token | The browser, before it asks to join. | The node: one lost answer locks out an owner who has no terminal. |
| A file with a bad request | Nobody is enrolled, and each bad line is named. | Enrolling the rest: of two nodes that ask for one name, the first would have it for good. |

## Codes

Plain HTTP gives a page no live camera and no `BarcodeDetector`, but a file input still takes a photo. So the page has its own decoder, `qr` 0.7.3, of 42 kB. The node draws codes with the encoder that it had.

A camera app opens only links, and a card's maker does not know the address of its reader's page. A code therefore links to the page that shows it, and that page offers to pass it on. A request's link tells the authority where the certificate's should lead. No link acts without a tap.

## Measured

Real processes on four cores, one run, through the calls that the page makes. Thirty homes had six working links each after 13 s.

| Step | Times |
|---|---|
| A request shown, and a certificate taken | 30 each |
| A command at the authority | 1 |
| A card taken | 58, in 29 exchanges |
| An address typed | 1 |
| A name invited, and a tap | 61 each |

All of this adds 0.33 MB to the MIPS program. Leaving inlining out of more libraries takes 0.5 MB off, so it has 16.25 MB.

**What is left.** No real phone or camera was tried: the pictures are Chromium's, skewed, blurred and compressed. Two homes behind NATs can agree and never link.
An acceptance that is withdrawn too late leaves a friend on the inviter's list alone. A backup, and giving up a friend, still need the command.

## A removal that the node did not see

To remove a friend takes back every yes to it, and the porter learnt of that by watching the friend list. So it missed a card that was added and removed while the node was stopped, and on real processes that name then became a friend.
Each removal now adds a line to `invitations.removed`, and a yes stands only while its name's count is the same. The list is still watched, for an owner who edits the settings. One who adds and removes a name that way at a stopped node leaves no trace.

Not taken: the command could end the invitation in `invitations.json` itself, but a running node keeps that file in memory and would write over it.
