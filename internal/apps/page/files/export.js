// Saving the log of what was sent and received.

import { call } from "./api.js";
import { onSubmit, saveAs } from "./dom.js";

/** A small machine may need this long for a full log. */
const exportSeconds = 120;

onSubmit("export", async () => {
  saveAs("voltmesh-log.csv", await call("GET", "export", { wait: exportSeconds }));
});
