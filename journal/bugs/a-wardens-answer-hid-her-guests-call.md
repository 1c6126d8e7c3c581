# A warden's "Safe" hid her guest's call for help (W32)

- **Found by** writing the browser test that W32 lacked.
- **How it showed.** With both messages unread, the red bar read "May need help: harbor, and 1 more", over the text "Safe". And by the code, a page that was opened after her second "Safe" had no bar for the guest.
- **Cause.** The bar shows the oldest call, and every writer's latest message was one. That a message had rung was only in the page's memory.
- **Fix.** A guest's unread message since the question is a call whatever the home has answered. The home's own first choice gives way to it.
- **Left.** The tally itself says Safe, as the home's latest answer counts.
- **Test.** `staying.test.js`, which also has W35, W39, W40, W44 and the bar of 7 days of W52 in a browser. **Cost:** none.
