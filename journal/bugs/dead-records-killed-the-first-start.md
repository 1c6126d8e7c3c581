# A store that 9ca07a8 had bloated killed its router after the upgrade too (F108)

- **Found by** reading, and shown by `upgrade_bloated_store_kills_a_small_router`. After 22,256 readings on 9ca07a8, the first start took 33.0 MiB of a router's 30.
- **Cause:** each batch took 217 bytes of memory until it was trimmed, and a start allocated 526 for it. Nothing can be trimmed before the start has ended.
- **Fix:** a batch's key is worked out from its mark, and fields that few batches have lie apart. A start makes its second list only if the log has a fork or a late batch. A batch now takes 137 bytes, and 326 at a start.
- **Measured,** on real processes, one run each: 29.6 MiB with the key still stored (20,010 readings), and 27.2 MiB with all of it (19,772).
- **Test:** `TestAStartTakesLittleMemoryForEachBatch`, and the script.
- **Cost:** a batch that ends mail at a friend with little room takes a few more bytes than before.
- **Weighed:** one entry for a run of old batches would bound the index whatever the log has. But records and friends' holdings refer to single batches. So a store that grew on a larger machine can still be too much for a smaller one.
