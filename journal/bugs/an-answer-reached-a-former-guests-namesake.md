# An answer reached a former guest's namesake (F155)

- **Found by** a tester, in plain use. The clinic's answer to the first Ana was shown to the second.
- **Cause:** the tray was chosen by name and time alone, though `reply_to` names the letter's writer.
- **Fix:** a letter that answers an earlier holder of the name is for nobody. A name's row lists its last 64 holders. Past that, an answer to any removed person is refused.
- **Test:** `answer_to_a_former_guest_reaches_her_namesake`.
