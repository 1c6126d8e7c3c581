# CA10: an empty key is taken for none

**How it showed.** Found by the tester t2-clients, on real processes. `send --key ""`, as from a variable that is not set, arrived again at each repeat.

**Cause.** The client takes "" for no key.

**Fix.** The command and the Go example refuse it.

**Cost.** A script that passes an empty key must leave the option out.

**Test.** `TestAnEmptyKeyIsRefused`.
