# One token took all of the Wi-Fi's connections (F79)

- **Found by** a tester: one_person_takes_all_of_the_wifi.
- **How it showed.** One person's streams shut the others out.
- **Cause.** A connection in a call never gave way.
- **Fix.** When the listener is full, the oldest call of the limited token that has most gives way, if it has over 8.
- **Test.** `TestOneTokenCannotTakeAllOfTheWiFi`.
- **Cost.** That token's streams are cut while the listener is full.
