# A firmware upgrade erased a key that awaited its certificate

- **Found by** the tester of the operator's tools.
- **Showed as** a certificate that was useless, for a name that was already given.
- **Cause.** A folder that is packed and unpacked looks like a copy of an image, whose key must go.
- **Fix.** The key is set aside, if no hardware mark differs. It comes back at a join with its certificate alone, unless the node has another name by then. Trusting equal hardware would give all containers on one host the same key.
- **Test.** `TestOnlyTheNodeThatAskedGetsBackTheKeyThatARenewalTookAway`.
