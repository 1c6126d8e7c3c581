# `covered` missed the mail that a reader's removal freed

- **Found by** a tester: `covered_before_freed_mail_has_a_copy`. 9ca07a8 has it too.
- **How it showed.** `reader remove` freed five letters that the page had shown. The status said `covered`, and a lost disk took all five.
- **Cause.** Only an acknowledgement told the conversations. They noticed the rest up to 20 s later.
- **Fix.** The one function that frees mail tells them. **Test.** The script. **Cost.** None.
