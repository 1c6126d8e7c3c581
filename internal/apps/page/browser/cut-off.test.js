// The office and the bay are friends. The cape hangs on the office by the node called bridge.

import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { browser, complaints, inspect, kill, open, phone, run, see, start, visit, voltmesh } from "./rig.js";

after(() => browser.close());

test("a town that is cut off says since when, and the office's picture shows it", async (t) => {
  const page = await open("cape-2", phone);
  while (JSON.parse(await voltmesh("cape-2", ["status", "--json"])).reach < 6) await sleep(200);
  await kill("bridge");
  await see(page, "#warnings", /Cut off from most of the network since .*\d:\d\d/);
  await inspect(page, "cut-off");
  // A real restart would say this only after a minute.
  const status = JSON.parse(await voltmesh("cape-2", ["status", "--json"]));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, cut_off_earlier: true } }));
  await see(page, "#warnings", / or earlier\. Mail/);
  await page.unroute("**/v1/status");

  const folder = await mkdtemp(join(tmpdir(), "health-"));
  t.after(() => rm(folder, { recursive: true }));
  const [names, report] = [join(folder, "names"), join(folder, "health.html")];
  await writeFile(names, await voltmesh("authority", ["network", "list"]));
  await assert.rejects(run("office", ["health", "--names", names, "--html", report]), /3 silent/);
  const picture = await visit(pathToFileURL(report).href, phone);
  await see(picture, "tr", "silent together", "cape-*: 2 of 2");
  assert.equal(await picture.getByRole("img", { name: "cape-*: 2 of 2 silent" }).locator(".silent").count(), 2);
  assert.equal(await picture.getByRole("img", { name: "bay-*: 0 of 2 silent" }).locator(".silent").count(), 0);
  assert.deepEqual(await picture.locator("#names tr").evaluateAll((rows) => rows.slice(1, 5).map((row) => row.className)), [
    "off",
    "off",
    "off",
    "",
  ]);
  await see(picture, "dl", "silent", "did not answer");
  await inspect(picture, "health");

  await start("bridge");
  await page.locator("#warnings", { hasText: "Cut off" }).waitFor({ state: "detached" });
  assert.deepEqual(complaints, []);
});
