// Selecting a principal whose requests are all past the retention.
import assert from "node:assert/strict";
import { it } from "node:test";
import { ConsoleTab, launchBrowser } from "./browser.js";
import { startCluster, waitUntil } from "./cluster.js";

it("offers a plan without requests if the selection starts at the retention", async (context) => {
  const cluster = await startCluster(["--app", "script", "--setting", "retention_seconds=1"]);
  const ops = [{ op: "emit", type: "email", payload: "forged", delay_ms: 3_600_000 }];
  await cluster.callService("mallory", "s0", "account", "command", JSON.stringify({ ops }));
  await waitUntil(
    () => cluster.callAdmin("/selections", { selector: { principal: "mallory" } }),
    (selection) => selection.matched_requests === 0,
  );
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const tab = await ConsoleTab.open(browser, cluster.adminUrls[0]);
  await tab.signIn(cluster.rootToken);

  await tab.openPage("Select");
  await tab.fillField("Principal", "mallory");
  await tab.clickButton("Count matches");
  await tab.waitForText(/No command within the retention is left to mark/);
  await tab.clickButton("Plan the repair");

  await tab.waitForMetric("Requests to undo", "0");
  await tab.clickLink("Export that work");
  const exportButton = tab.page
    .getByRole("row", { name: /^Work of expired/ })
    .getByRole("button", { name: "Export JSON" });
  const { kind, decision } = JSON.parse(await tab.downloadFile(exportButton));
  assert.deepEqual([kind, decision], ["effect", "stop"]);
  await tab.clickLink("Continue to apply");
  await tab.clickButton("Apply…");
  await tab.waitForText(/it drops 0 waiting child requests and cancels 1 pending effect, which no revert restores/);
  await tab.clickButton("Apply the repair");
  await tab.waitForText("The repair is done.");
  const summary = await waitUntil(
    () => cluster.callAdmin("/repairs/1/worklist/summary"),
    (body) => "open" in body,
  );
  assert.equal(summary.open, 1);
  assert.deepEqual(tab.problems, []);
});
