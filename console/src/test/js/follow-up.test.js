// What an operator must know before booking, reversing or discarding by hand. Each test continues from the state that
// the previous one left.

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { cluster, openFragment, startApplication, stopFixture, tab, waitForAdmin } from "./script-fixture.js";

const PAYOUT_RUN = JSON.stringify({ sellers: ["ada"] });

/** Returns the id of the repair, once it is done. @param {string} path @param {object} body */
async function runRepair(path, body) {
  const { id } = await cluster.callAdmin(path, body);
  await waitForAdmin(`/repairs/${id}`, (repair) => repair.state === "planned");
  await cluster.callAdmin(`/repairs/${id}/apply`, {});
  await waitForAdmin(`/repairs/${id}`, (repair) => repair.state === "done");
  return id;
}

/** @param {string} note */
async function submitSignOff(note) {
  await tab.fillField("What was done about it", note);
  await tab.page.keyboard.press("Enter");
  await tab.waitForText("No effect is open.");
}

describe("the follow-up of a repair in the console", () => {
  before(async () => {
    await startApplication("tamberlo-ordinary");
    await cluster.callService("owner", "accounts", "ada", "grant_bonus", "80");
    await cluster.callService("mallory", "accounts", "ada", "grant_bonus", "19");
    await cluster.callService("scheduler", "accounts", "monday", "run_payouts", PAYOUT_RUN);
    await cluster.waitUntilIdle();
  });
  after(stopFixture);

  it("shows a reconciler's booking", async () => {
    const id = await runRepair("/repairs", { selector: { principal: "mallory" }, mode: "replay" });
    await openFragment(`/repairs/${id}/worklist`);
    await tab.waitForText("Its reconciler books the difference: do not book it by hand.");
    const csv = await tab.downloadFile(tab.getButton("Export CSV"));
    assert.match(csv, /,"reconciled",/);
    await tab.page.getByRole("button", { name: "Sign off effect" }).click();
    await submitSignOff("Told the seller");
  });

  it("refuses a second apply that asks for a release", async () => {
    await assert.rejects(cluster.callAdmin("/repairs/1/apply", { release_held: true }), /has already committed/);
    await cluster.callAdmin("/repairs/1/apply", {});
  });

  it("names an earlier worklist whose signed row is open again", async () => {
    await openFragment(`/repairs/${await runRepair("/repairs/1/revert", {})}/worklist`);
    await tab.waitForText("Signed-off effects of repair 1 that are open again: 1.");
  });

  it("says that a sign-off discards a held effect", async () => {
    await cluster.callService("owner", "accounts", "ada", "grant_bonus", "50");
    await cluster.callService("eve", "accounts", "ada", "grant_bonus", "-50");
    await cluster.callService("scheduler", "accounts", "tuesday", "run_payouts", PAYOUT_RUN);
    const id = await runRepair("/repairs", { selector: { principal: "eve" }, mode: "replay" });
    await openFragment(`/repairs/${id}/worklist`);
    await tab.page.getByRole("button", { name: "Sign off effect" }).click();
    await tab.waitForDialogText("This discards what is still held");
    await submitSignOff("Paid by hand");
    await tab.waitForText("Discarded: it has not run");
  });

  it("lifts a containment only with a confirmation if a reconciler has booked a forged amount", async () => {
    await cluster.callService("owner", "accounts", "bob", "grant_bonus", "80");
    await cluster.callService("trudy", "accounts", "bob", "grant_bonus", "1000");
    await cluster.callService("oscar", "accounts", "bob", "grant_bonus", "19");
    await cluster.callService("scheduler", "accounts", "friday", "run_payouts", JSON.stringify({ sellers: ["bob"] }));
    await cluster.waitUntilIdle();
    await cluster.callAdmin("/containments", { principal: "trudy" });
    for (const principal of ["oscar", "trudy"])
      await runRepair("/repairs", { selector: { principal }, mode: "replay" });
    await openFragment("/contain");
    await tab.clickButton("Lift trudy");
    await tab.clickButton("Lift and release effects");
    await tab.getField("Also release what follows from those bookings").check();
    await tab.clickButton("Lift and release effects");
    await tab.waitForText("No principal is contained.");
  });

  it("had no script error", () => assert.deepEqual(tab.problems, []));
});
