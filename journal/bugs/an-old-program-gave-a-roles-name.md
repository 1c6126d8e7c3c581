# An old program at the authority gave a role's name

- **Found by** a tester, with 0.6 on the authority's folder of 0.7.
- **Cause:** decrees were only one more file, which 0.6 ignores.
- **Fix:** saving a decree adds a setting to `network.toml`, which earlier versions refuse.
- **Test:** `upgrade_old_program_at_the_authority_gives_a_roles_name`.
- **Cost:** a folder in which 0.7 saved decrees is open to 0.6 until the next decree or import.
