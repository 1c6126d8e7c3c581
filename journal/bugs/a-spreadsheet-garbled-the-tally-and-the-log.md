# A spreadsheet garbled the tally and the log (F164)

- **Found by** a tester, in LibreOffice: accents broke, and the home `0042` became 42.
- **Cause:** only the page's log had a byte-order mark, and only the log's texts a guard for digits.
- **Fix:** one guard serves all cells, and the page marks both tables. The commands do so with `--excel`. As a default the mark would rename the first column for every program that reads these tables today.
- **Test:** `spreadsheet_garbles_the_tally_and_the_log`, `TestOnlyWhatASpreadsheetWouldChangeIsMarkedAsText`.
- **Cost:** `--csv` alone still opens wrongly in a spreadsheet if it has accents.
