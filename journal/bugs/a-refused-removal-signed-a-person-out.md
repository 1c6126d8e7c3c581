# A refused removal signed a person out

- **Found by** a tester: `refused_removal_signs_a_person_out`.
- **How it showed.** `person remove` got 507, and her page dropped her token. A fix had caused it.
- **Cause.** Her waiting calls were ended with 401 whatever the result.
- **Fix.** They are ended only if she is gone.
- **Test.** The script.
- **Cost.** None.
