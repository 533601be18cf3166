// Uses the console in Chromium: node console.mjs INSTALL_DIR LAB_JSON PICTURE_DIR PROVIDER_HOST
// A line of output that begins with "? " asks ConsoleIT to act on the lab, and to answer in a line.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const [installDir, labFile, pictureDir, providerHost] = process.argv.slice(2);
const { chromium } = createRequire(`${installDir}/`)("playwright-core");
const lab = JSON.parse(readFileSync(labFile));
const server = new URL(lab.regions.find((it) => it.name === "west").servers[0].api);
const [engineer, responder] = lab.engineers;
const ORIGIN = "https://console.test";
const ROUTER = "west-nxos-0";
const HOST = "west-linux-0";
const MARKUP = "<b>bold</b>";

const input = createInterface({ input: process.stdin });
const answers = input[Symbol.asyncIterator]();
async function ask(...words) {
  console.log(`? ${words.join("\t")}`);
  return (await answers.next()).value;
}

const browser = await chromium.launch({
  executablePath: "/usr/bin/chromium",
  args: [
    "--no-proxy-server",
    `--host-resolver-rules=MAP *.test ${server.host}, MAP * ~NOTFOUND, EXCLUDE ${providerHost}`,
  ],
});
const scriptErrors = [];

/** In a browser of its own, or in another tab beside this page. */
async function visit(beside) {
  const context =
    beside?.context() ??
    (await browser.newContext({
      ignoreHTTPSErrors: true,
      permissions: ["clipboard-read", "clipboard-write"],
    }));
  context.setDefaultTimeout(60_000);
  const page = await context.newPage();
  page.on("pageerror", (error) => scriptErrors.push(error.stack));
  page.on(
    "console",
    (it) => /Content.Security.Policy/.test(it.text()) && scriptErrors.push(it.text()),
  );
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(ORIGIN);
  return page;
}

const sees = (page, text) => page.getByText(text).first().waitFor();
const press = (page, name) => page.getByRole("button", { name }).first().click();

/** Also checks that the page fits each width. */
async function picture(page, name) {
  for (const width of [375, 1280]) {
    await page.setViewportSize({ width, height: 720 });
    await page.screenshot({ path: `${pictureDir}/${name}-${width}.png`, caret: "initial" });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, name);
  }
}

async function open(page, name) {
  await page.getByRole("link", { name }).click();
  await page.locator("nav [aria-current]", { hasText: name }).waitFor();
}

async function signIn(page, { name, password }) {
  await page.getByLabel("User").fill(`${name} `);
  await page.getByLabel("Password").fill(password);
  await page.getByLabel("Code").fill((await ask("code", name)).replace(/^.../, "$& "));
  await page.keyboard.press("Enter");
}

async function mint(page, device) {
  await sees(page, `of ${lab.devices.length.toLocaleString("en")} devices`);
  await page.getByRole("combobox").fill(device);
  await page.keyboard.press("Enter");
  const read = (name) => page.getByRole("group", { name }).locator("code").textContent();
  return { user: await read("name"), token: await read("token") };
}

async function signOn(page, subject) {
  await press(page, "Use single sign-on");
  await page.getByLabel("Subject").fill(subject);
  await page.keyboard.press("Enter");
  await page.locator(".user").waitFor();
}

async function isInSight(page, locator) {
  const { x, y, width, height } = await locator.boundingBox();
  const screen = page.viewportSize();
  return x >= 0 && y >= -1 && x + width <= screen.width && y + height <= screen.height + 1;
}

async function confirmMark(desk, place, choice) {
  await press(place, "Revoke or lock");
  await desk.getByLabel("Action").selectOption(choice);
  await desk.getByLabel("Reason").fill("A lost laptop");
  await press(desk, "Confirm");
  return desk.getByRole("region", { name: choice });
}

/** Gives the number of requests that the page sends, if each redrawn button is clicked at once. */
async function clickImpatiently(page, text, path, done) {
  let sent = 0;
  page.on("request", (it) => it.url().endsWith(path) && sent++);
  await page.locator("[aria-busy]").first().waitFor({ state: "detached" });
  await page.evaluate((text) => {
    const click = () =>
      [...document.querySelectorAll("button")].findLast((it) => it.textContent === text)?.click();
    window.impatience = new MutationObserver(() => setTimeout(click));
    impatience.observe(document.querySelector("main"), { childList: true, subtree: true });
    click();
  }, text);
  await sees(page, done);
  await page.locator("[aria-busy]").first().waitFor({ state: "detached" });
  await page.evaluate(() => impatience.disconnect());
  return sent;
}

/** Prints the times, and sets no limit on them. */
async function timeTheSearch(page) {
  const times = await page.getByRole("combobox").evaluate(async (input) => {
    const ms = [];
    for (const query of ["west-nxos-1234", "os 9 e t", "nothing at all", "central 77 junos"]) {
      for (let length = 1; length <= query.length; length++) {
        const start = performance.now();
        input.value = query.slice(0, length);
        input.dispatchEvent(new Event("input"));
        await new Promise((painted) => requestAnimationFrame(() => setTimeout(painted)));
        ms.push(Math.round(performance.now() - start));
      }
    }
    ms.sort((a, b) => a - b);
    const pages = performance.getEntries().filter((it) => it.name.includes("/v1/access"));
    return {
      medianKeyMs: ms[ms.length >> 1],
      slowestKeyMs: ms.at(-1),
      loadMs: Math.round(pages.at(-1).responseEnd - pages[0].startTime),
      loadBytes: pages.reduce((sum, it) => sum + it.encodedBodySize, 0),
    };
  });
  console.log(JSON.stringify(times));
}

async function anEngineerLogsIn(page) {
  await signIn(page, { name: engineer.name, password: "not the password" });
  await page.getByRole("alert").waitFor();
  await picture(page, "sign-in");
  await signIn(page, engineer);
  await page.getByRole("combobox").fill("NXOS-0 west");
  await page.getByRole("option", { name: ROUTER, selected: true }).waitFor();
  await timeTheSearch(page);
  const { user, token } = await mint(page, ROUTER);
  assert.equal(await ask("log in", user, ROUTER, token), "yes");
  assert.match(await ask("log in again", user, ROUTER, token), /^no/);
  assert.equal(await ask("run", user, ROUTER, "show version"), "yes");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await sees(page, "Copied token");
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), token);
  assert.equal(
    await page.getByRole("link", { name: "SSH" }).getAttribute("href"),
    `ssh://${encodeURIComponent(user)}@${ROUTER}`,
  );
  await page.evaluate(() => dispatchEvent(new Event("focus")));
  await sees(page, "The token has been used");
  await page.keyboard.type("/west");
  await sees(page, "The first 14 are listed");
  assert.equal(await page.getByRole("combobox").inputValue(), "west");
  await page.setViewportSize({ width: 390, height: 400 });
  for (let i = 0; i < 13; i++) await page.keyboard.press("ArrowDown");
  assert.ok(await isInSight(page, page.getByRole("option", { selected: true })));
  await page.getByRole("option").last().click();
  assert.ok(await isInSight(page, page.getByRole("group", { name: "token" })));
  await picture(page, "connect");
  assert.deepEqual(await page.locator("nav a").allTextContents(), [
    "Connect",
    "Requests",
    "Regions",
    "Account",
  ]);
  await open(page, "Account");
  await page.getByRole("row").filter({ hasText: user }).getByText("live").waitFor();
  await picture(page, "account");
  await open(page, "Connect");
  return user;
}

const addressOf = (name) => lab.devices.find((it) => it.name === name).address;

async function connectFollowsTheInventory(page) {
  const search = page.getByRole("combobox");
  await search.fill(addressOf("west-ios-1"));
  await page.getByRole("option", { name: "west-ios-1", selected: true }).waitFor();
  await open(page, "Account");
  await open(page, "Connect");
  assert.equal(await search.inputValue(), addressOf("west-ios-1"));
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "west-ios-1" }).waitFor();
  await sees(page, "It works once");

  await ask("lock the device", "west-ios-1");
  await page.locator(".card", { hasText: "locked" }).getByRole("button").waitFor();
  await page.getByRole("option", { name: "west-ios-1 locked" }).waitFor();

  await search.fill("brand-new");
  const fields = "address: 203.0.113.77, platform: ios, region: west, secret: sixteen-letters!";
  await ask("apply", `devices: [{name: brand-new, ${fields}}]`);
  await page.getByRole("option", { name: "brand-new" }).waitFor();
  await ask("apply", "remove: {devices: [brand-new]}");
  await sees(page, `0 of ${lab.devices.length.toLocaleString("en")} devices`);
}

async function pagesFollowTheUsersRights(page) {
  const audit = page.getByRole("link", { name: "Audit" });
  const record = (rights) =>
    `principals: [{name: ${engineer.name}, kind: engineer, groups: [${engineer.role}], admin_rights: [${rights}]}]`;
  await ask("apply", record("read"));
  await audit.waitFor();
  await ask("apply", record(""));
  await audit.waitFor({ state: "detached" });
}

async function anExpiredSignInAsksForNoCommand(page) {
  const tab = await visit(page);
  await tab.locator(".user").waitFor();
  const json = { code: "sign_in_expired", detail: "Sign in again with: latchkey login USER" };
  await tab.route("**/v1/whoami*", (route) => route.fulfill({ status: 401, json }));
  assert.equal(await tab.getByRole("alert").textContent(), "Your sign-in has expired.");
  await tab.close();
}

async function onlyTheConsoleCanUseTheCookie(page) {
  const [cookie] = await page.context().cookies(ORIGIN);
  assert.deepEqual([cookie.httpOnly, cookie.secure, cookie.sameSite], [true, true, "Strict"]);
  assert.equal(await page.evaluate(async () => (await fetch("/v1/whoami")).status), 401);

  const other = await page.context().newPage();
  for (const origin of ["https://other.test", `${ORIGIN}:8444`]) {
    await other.goto(`${origin}/healthz`);
    await other.setContent(
      `<form method="post" action="${ORIGIN}/v1/tokens"><button>Go</button></form>`,
    );
    await press(other, "Go");
    await sees(other, "cross_site");
  }
  await other.goto(ORIGIN);
  await assert.rejects(
    other.evaluate((text) => (document.body.innerHTML = text), MARKUP),
    /TrustedHTML/,
  );
  await other.close();
}

async function aResponderRevokes(page, user) {
  const reply = page.waitForResponse(`${ORIGIN}/v1/sign-ins`);
  await signIn(page, responder);
  assert.deepEqual(Object.keys(await (await reply).json()), ["id", "expires_at"]);
  await open(page, "Logins");
  await press(page.getByRole("row").filter({ hasText: user }), "Revoke or lock");
  await page.getByLabel("Reason").fill("  ");
  assert.equal(await page.getByLabel("Reason").evaluate((it) => it.checkValidity()), false);
  await page.getByLabel("Reason").fill("A lost laptop");
  await picture(page, "revoke");
  await press(page, "Confirm");
  await sees(page, "saved at index");
  await page.getByRole("cell", { name: "revoked" }).waitFor();
  await sees(page, "east: enforced.");
  await picture(page, "logins");
  await press(page, "Dismiss");
  await ask("await answer", user, ROUTER, "show version", "no (revoked)");

  assert.equal(await ask("run", user, ROUTER, `show ${MARKUP}\u202e`), "no (revoked)");
  await ask("await record", MARKUP);
  await open(page, "Audit");
  await page.getByLabel("User").fill(` ${engineer.name}`);
  await page.getByLabel("Command").fill("^show <b>");
  await page.getByLabel("Outcome").fill("denied");
  await press(page, "Search");
  await sees(page, `${MARKUP}\\u202e`);
  await picture(page, "audit");

  await open(page, "Account");
  await page.setViewportSize({ width: 360, height: 720 });
  assert.equal(await page.locator("nav").evaluate((it) => it.scrollWidth - it.clientWidth), 0);
  await page.setViewportSize({ width: 1280, height: 720 });
  await open(page, "Audit");
  assert.equal(await page.getByLabel("User").inputValue(), engineer.name);
  for (const name of ["Command", "Outcome"]) await page.getByLabel(name).clear();
  await page.getByLabel("Event").fill("mark");
  await press(page, "Search");
  await page.getByRole("cell", { name: responder.name, exact: true }).first().waitFor();
  await page.locator("[data-heading=About]", { hasText: engineer.name }).first().waitFor();
  await page.getByLabel("To (UTC)").fill("2001-01-01T00:00");
  await press(page, "Search");
  await sees(page, "Nothing was found");
  await page.getByLabel("To (UTC)").clear();
  await page.getByLabel("Or from (UTC)").fill("2001-01-01T00:00");
  await press(page, "Search");
  await page.locator("[data-heading=About]", { hasText: engineer.name }).first().waitFor();
  await page.getByLabel("Outcome").fill("refused");
  await press(page, "Search");
  await sees(page, "There is no such outcome");

  await open(page, "Logins");
  await page.getByLabel("Device").fill(addressOf(ROUTER));
  await press(page, "Search");
  await page.getByRole("cell", { name: user }).waitFor();
  assert.equal(await page.getByText("There is no").count(), 0);
}

async function aRoleIsLentAndTakenBack(page, desk, tia) {
  await open(tia, "Requests");
  await tia.getByLabel("Devices").fill(HOST);
  await tia.getByLabel("Duration").fill("1H ");
  await tia.getByLabel("Reason").fill("CHG-4712");
  assert.equal(await clickImpatiently(tia, "Request", "/role-requests", "request is saved"), 1);
  await tia.getByRole("button", { name: "Withdraw" }).waitFor();
  await open(tia, "Connect");
  await sees(tia, "0 of 0 devices");

  await page.route("**/v1/whoami*", (route) => route.abort());
  await open(page, "Requests");
  await sees(page, "This server did not answer");
  await page.unroute("**/v1/whoami*");
  await press(page, "Refresh");
  await page.getByLabel("Devices").fill(ROUTER);
  await open(page, "Account");
  await open(page, "Requests");
  assert.equal(await page.getByLabel("Devices").inputValue(), ROUTER);
  await page.getByLabel("Duration").fill("5h");
  await page.getByLabel("Reason").fill(`CHG-4711 ${MARKUP}`);
  await press(page, "Request");
  await sees(page, "Refused: nothing has changed");
  await page.locator("[aria-busy]").first().waitFor({ state: "detached" });
  await page.getByLabel("Duration").fill("2h");
  await press(page, "Request");
  await sees(page, "pending");
  assert.equal(await page.getByRole("button", { name: "Approve" }).count(), 0);
  await picture(page, "request");

  await open(desk, "Requests");
  await sees(desk, MARKUP);
  await desk.setViewportSize({ width: 850, height: 720 });
  assert.ok(await isInSight(desk, desk.getByRole("button", { name: "Deny" }).first()));
  assert.equal(await clickImpatiently(desk, "Approve", "/approvals", "You approved tia's"), 1);
  await tia.getByRole("option", { name: HOST }).waitFor();
  await press(desk, "Approve");
  await sees(desk, "You approved sam's request");
  await picture(desk, "approval");
  await page.getByRole("cell", { name: "approved" }).waitFor();
  assert.ok(await page.getByRole("button", { name: "Withdraw" }).isDisabled());
  await open(page, "Connect");
  const { user, token } = await mint(page, ROUTER);
  assert.equal(await ask("log in", user, ROUTER, token), "yes");
  assert.equal(await ask("run", user, ROUTER, "configure terminal"), "yes");
  await press(desk, "End now");
  await sees(desk, "You ended sam's request");
  await desk.getByRole("cell", { name: "ended" }).waitFor();
  await ask("await answer", user, ROUTER, "configure terminal", "no (rule)");
}

async function endingOneOfTwoRequestsSaysSo(page, desk) {
  const idle = (it) => it.locator("[aria-busy]").first().waitFor({ state: "detached" });
  await open(page, "Requests");
  for (const reason of ["first", "second"]) {
    await page.getByLabel("Devices").fill(ROUTER);
    await page.getByLabel("Duration").fill("1h");
    await page.getByLabel("Reason").fill(reason);
    await press(page, "Request");
    await page.getByRole("cell", { name: reason }).waitFor();
    await idle(page);
  }
  await sees(desk, "There are newer requests");
  await press(desk, "Refresh");
  const row = (reason) => desk.getByRole("row").filter({ hasText: reason });
  for (const [reason, action, state] of [
    ["first", "Approve", "approved"],
    ["second", "Approve", "approved"],
    ["first", "End now", "ended"],
  ]) {
    await press(row(reason), action);
    await row(reason).getByText(state).waitFor();
    await idle(desk);
  }
  await sees(desk, "Another approved request still gives that role");
  await press(row("second"), "End now");
  await row("second").getByText("ended").waitFor();
  await idle(desk);
  await open(page, "Connect");
  await mint(page, ROUTER);
}

async function signOnAndOut(page, desk, tia) {
  await signOn(page, "sam");
  await open(page, "Account");
  await page.getByRole("cell", { name: "read-only" }).waitFor();
  await picture(page, "grants");
  await aRoleIsLentAndTakenBack(page, desk, tia);
  await endingOneOfTwoRequestsSaysSo(page, desk);
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await sees(page, "The token has expired");
  const tab = await visit(page);
  await tab.goto(`${ORIGIN}/?state=as-after-the-back-button`);
  await tab.locator(".user").waitFor();
  await page.route("**/v1/marks", (route) => route.abort());
  await press(page, "Sign out");
  await sees(page, "Try again");
  await page.unroute("**/v1/marks");
  await press(page, "Sign out");
  await sees(page, "You are signed out");
  await tab.getByLabel("Password").waitFor();
  assert.deepEqual(await page.context().cookies(ORIGIN), []);
  await ask("await record", '"logout"');
  await signOn(page, "sam");
  await tab.locator(".user").waitFor();
  await page.context().close();
}

/** A lab's log is too short to take long, so the server's first page is repeated with no rows. */
async function aLongSearchCanBeStoppedAndGoneOnWith(desk) {
  const search = "**/v1/audit?*";
  const rows = desk.locator("[data-heading=Event]");
  await open(desk, "Audit");
  for (const name of ["User", "Event", "Outcome"]) await desk.getByLabel(name).clear();
  await desk.route(search, (route) =>
    route.continue({ url: route.request().url().replace("limit=200", "limit=1") }),
  );
  const answer = desk.waitForResponse(search);
  await press(desk, "Search");
  const json = { ...(await (await answer).json()), records: [] };
  await rows.waitFor();

  let asked = 0;
  await desk.route(search, async (route) => {
    asked++;
    await desk.waitForTimeout(50);
    await route.fulfill({ json });
  });
  await press(desk, "Show more");
  while (asked < 3) await desk.waitForTimeout(50);
  await sees(desk, "Searched up to");
  await press(desk, "Stop");
  await desk.getByRole("button", { name: "Stop" }).waitFor({ state: "detached" });
  const askedByThen = asked;
  await desk.waitForTimeout(500);
  assert.equal(asked, askedByThen);
  assert.equal(await rows.count(), 1);

  await desk.unrouteAll({ behavior: "wait" });
  await press(desk, "Show more");
  await rows.nth(1).waitFor();
  const records = await desk.locator("details pre").allTextContents();
  assert.equal(new Set(records).size, records.length);
}

async function aLockSaysWhatItLeavesRunning(tia, desk) {
  await tia.getByRole("option", { name: HOST }).click();
  const read = (name) => tia.getByRole("group", { name }).locator("code").textContent();
  assert.equal(await ask("log in", await read("name"), HOST, await read("token")), "yes");
  await tia.getByRole("option", { name: HOST }).click();
  await read("token");
  await press(desk, "End now");
  await sees(tia, "You no longer have a role");

  await open(desk, "Logins");
  await desk.getByLabel("Device").fill("nowhere");
  await press(desk, "Search");
  await sees(desk, "There is no device nowhere");
  await desk.getByLabel("Device").clear();
  await press(desk, "Search");
  const row = desk.getByRole("row").filter({ hasText: HOST });
  await row.waitFor();
  await desk.route("**/v1/status*", () => {});
  await desk.route("**/v1/marks", (route) => route.abort());
  const card = await confirmMark(desk, row, "Lock the user tia");
  await open(desk, "Account");
  await sees(desk, "This server does not answer");
  await sees(card, "Unknown: it may or may not apply");
  await sees(card, "A lost laptop");
  await desk.unrouteAll({ behavior: "ignoreErrors" });
  await press(card, "Ask again");
  await sees(card, "End these shells there");
  await sees(card, "retired");
  await card.getByRole("cell", { name: HOST }).waitFor();
  await picture(desk, "lock");
  await press(card, "Dismiss");
  await tia.getByRole("alert").filter({ hasText: "locked" }).waitFor();
}

async function aLockNamesTheRegionThatLacksIt(desk) {
  await ask("pause the stores", "east");
  await open(desk, "Logins");
  await desk.getByLabel("Device").fill("east-ios-0");
  await press(desk, "Search");
  const card = await confirmMark(desk, desk, "Lock the device east-ios-0");
  await sees(card, "east: cut off or down");
  await sees(card, "Rows may be missing from: east");
  assert.equal(await card.getByText("There are none").count(), 0);
  await ask("resume the stores", "east");
  await sees(card, "east: enforced");
  await sees(card, "There are none");
  await press(card, "Dismiss");
  await desk.getByLabel("Device").clear();
  await press(desk, "Search");
}

async function bothWorkInsideACut(page, desk) {
  await ask("cut", "west");
  await sees(page, /This region is cut off.* It serves until 2/);
  await page.reload();
  const { user, token } = await mint(page, "west-ios-0");
  assert.equal(await ask("log in", user, "west-ios-0", token), "yes");

  await open(desk, "Regions");
  await desk.getByRole("heading", { name: "west cut" }).waitFor();
  await picture(desk, "regions");
  await open(desk, "Logins");
  await sees(desk, "Rows may be missing from");
  const row = desk.getByRole("main").getByRole("row").filter({ hasText: "west-ios-0" });
  await sees(await confirmMark(desk, row, "Lock the device west-ios-0"), "Refused: nothing");
  const card = await confirmMark(desk, row, `Lock the user ${engineer.name}`);
  await sees(card, "Refused: nothing has changed");
  const sent = desk.waitForRequest("**/v1/local-marks");
  await press(card, "Lock in this region only");
  assert.equal((await sent).postDataJSON().marks[0].principal, engineer.name);
  await sees(card, "Locked in west only");
  await row.getByText(/revoked|barred/).waitFor();
  await page.getByRole("alert").filter({ hasText: "locked" }).waitFor();
  await ask("heal", "west");
  await sees(card, "since been saved for all regions");
}

async function anotherRegionsCutShowsItsTimeToTheCeiling(desk) {
  await ask("cut", "east");
  await open(desk, "Regions");
  const east = desk.getByRole("region", { name: "east" });
  await east.getByRole("heading", { name: "east unreachable" }).waitFor();
  await sees(east, /^\d+ h \d+ min ?to the ceiling$/);
  await ask("heal", "east");
}

try {
  const [page, desk] = [await visit(), await visit()];
  await desk.emulateMedia({ colorScheme: "dark" });
  const user = await anEngineerLogsIn(page);
  await connectFollowsTheInventory(page);
  await pagesFollowTheUsersRights(page);
  await anExpiredSignInAsksForNoCommand(page);
  await onlyTheConsoleCanUseTheCookie(page);
  await aResponderRevokes(desk, user);
  await aLongSearchCanBeStoppedAndGoneOnWith(desk);
  const tia = await visit();
  await signOn(tia, "tia");
  await signOnAndOut(await visit(), desk, tia);
  await aLockSaysWhatItLeavesRunning(tia, desk);
  await aLockNamesTheRegionThatLacksIt(desk);
  await bothWorkInsideACut(page, desk);
  await anotherRegionsCutShowsItsTimeToTheCeiling(desk);
  assert.deepEqual(scriptErrors, []);
} catch (failure) {
  for (const page of browser.contexts().flatMap((context) => context.pages())) {
    console.log(page.url(), await page.locator("body").innerText(), scriptErrors);
  }
  throw failure;
} finally {
  await browser.close();
  input.close();
  process.stdin.destroy();
}
