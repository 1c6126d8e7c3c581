# `health` misread its table, and called dead homes waiting (F164)

- **Found by** two testers. It merged towns of a table in Windows-1252, could not use its files under `sudo`, and exited 0 for a dead home after a short sweep.
- **Cause:** it lowered text that was not UTF-8, opened its files as the service's user, and counted only silent names.
- **Fix:** it refuses such a town, since nothing names the code page. It opens both files first, and exits 1 for a name that has had no time.
- **Test:** `health_merges_towns_of_a_table_saved_by_excel`, `health_under_sudo_cannot_use_its_files`, `short_health_sweep_blames_radios_for_dead_homes`.
