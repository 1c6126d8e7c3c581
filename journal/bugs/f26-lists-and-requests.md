# F26: rows and fields were dropped with no word

- **Found by** the testers `clients` (`list_rows_are_dropped_silently.py`, `alert_with_no_body_is_sent_empty.py`) and `t-clients` (`list_with_a_title_alerts_the_wrong_column.py`, `batch_keys_collide_or_differ.py`).
- **Cause.** Every line with a `#` first was a comment, cells past the header were ignored, and the first line like a header was one. JSON was read with no check of its fields.
- **Fix.** A house number, a spreadsheet's error and a column called `#` are cells. A row that is too wide, shifted, commented out in a table, a sum or a second header is refused with its line.
  An alert or a batch with an unknown or repeated field gets 400, and so does an alert with no body. A batch's key must be UTF-8, and is trimmed as a header is.
- **Tests.** `TestListsAsPeopleSaveThem`, `TestARequestIsReadWhollyOrRefused`, `TestABatchHasTheKeyThatAHeaderWouldHave`. Of 104 variants of three lists, 67 gave the same names and 37 were refused with their cause.
- **Cost.** Some lists and requests that were taken are now refused. A batch's JSON is read twice.
- **What stays.** A one-word title above a list with no header is a name like any other, and a node called `name` or `node` that stands first in a list is its header.
