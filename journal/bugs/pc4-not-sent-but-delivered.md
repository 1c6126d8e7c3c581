# PC4: the page said "Not sent" of a message that arrived

**Found by** the tester `t2-page`, on real processes. [CC3's fix](cc3-refused-draft-called-unknown.md) caused it.

**Cause.** A browser repeats a POST by itself when a used connection breaks, so the page saw only the repeat's refusal.

**Fix.** That fix is undone, and the page again asks the node.

**Test.** "a message is not called unsent because the browser's own repeat of it was refused", in `TestMishapsInABrowser`.
