// What an operator does on the dashboard. `dashboard.rs` has each scenario's data and steps.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

/**
 * @typedef {object} Context
 * @property {import("playwright-core").Page} page
 * @property {import("./proxy.js").ReverseProxy} proxy
 * @property {(selector: string, text: string | RegExp) => Promise<void>} waitForText
 * @property {(token?: string) => Promise<void>} signIn
 * @property {(name: string) => Promise<void>} runStep
 */

/** @param {Context} context */
export async function browseOutbreak({ page, waitForText, signIn }) {
  await waitForText("#alerts", "needs its API token");
  for (const token of ["wrong", "“curly-quotes-0123456789”"]) {
    await signIn(token);
    await page.reload();
    await waitForText("#alerts", "The token is wrong.");
  }
  await signIn();

  // No group is reachable, and the private view works.
  await waitForText("#groups", "group a: unreachable");
  await waitForText("#floods", /198\.18\.0\.0\/24\s*ntp/);
  await waitForText("#exporters", "127.0.0.1");
  await waitForText("#blocklist", /dry run.*Would drop, bytes\s*[\d.]+ [kMG]?B \(/);
  await waitForText("#alerts", "<img src=x onerror=alert(1)>");
  assert.equal(await page.locator("img").count(), 0);

  await waitForText("#figures", "1,000,000");
  await waitForText("#services", /telnet\s*999,999/);
  await waitForText("#page", "1–12 of 1,000,000");
  assert.equal(await page.locator("#sources tbody tr").count(), 12);
  await page.fill("#search", "12.34");
  await waitForText("#page", "1–12 of 256");
  await page.fill("#search", "<b>bold</b>");
  await waitForText("#sources", "\"<b>bold</b>\" is not an address or prefix");
  await page.fill("#search", "");
  await page.selectOption("#vector", "ntp");
  await waitForText("#sources", /11\.0\.0\.0\/24.*ntp flood/);
  await waitForText("#page", "1–1 of 1");
}

/** @param {Context} context */
export async function lookUpAndExempt({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#figures", /Reported only by others\s*33\s*100% of the blocklist/);
  await page.fill("#search", " 12.0.0.7 ");
  await waitForText("#verdict", /12\.0\.0\.7\/32 is listed.*block.*Since 2027-01-15 08:00:10 UTC, until 2027-01-15 08:10/);
  await waitForText("#verdict", /3\+ members reported telnet scan.*First seen 2027-01-15 08:00:00 UTC/);
  await page.fill("#search", "12.0.0.99");
  await waitForText("#verdict", /12\.0\.0\.99\/32 is not listed.*Never released.*neighbours \(3\): 12\.0\.0\.7/);

  await page.fill("#search", "12.0.0.7");
  await waitForText("#verdict", "12.0.0.7/32 is listed");
  await page.getByRole("link", { name: "Blocklist" }).click();
  await page.locator("#sources").getByRole("button", { name: "Exempt 12.0.0.7/32" }).click();
  await page.getByLabel("Reason").fill("<i>customer</i>");
  await page.fill("#exemption-prefix", "12.0.0.7/24");
  await page.keyboard.press("Enter");
  await waitForText("#exemption-error", "has host bits set");
  await page.fill("#exemption-prefix", "12.0.0.7");
  await page.keyboard.press("Enter");
  await waitForText("#verdict", /is not listed.*is exempt until 2027-01-16.*<i>customer<\/i>/);
  await waitForText("#sources", "No entry matches.");

  await page.getByRole("link", { name: "Exemptions" }).click();
  await page.locator("#sources").getByRole("button", { name: "End exemption" }).click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await waitForText("#sources", "The allowlist is empty.");
  await waitForText("#verdict", "12.0.0.7/32 is listed");
}

/** @param {Context} context */
export async function navigateViews({ page, waitForText, signIn, runStep }) {
  await signIn();
  await page.selectOption("#service", "telnet");
  await page.waitForURL(/service=telnet/);
  await page.click("#next");
  await page.reload();
  await waitForText("#page", "13–24 of 30");
  assert.equal(await page.inputValue("#service"), "telnet");
  // Five members have no band above the first.
  assert(await page.isHidden("#min-members"));
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#export")]);
  assert.equal((await readFile(await download.path(), "utf8")).trim().split("\r\n").length, 31);

  // Paging holds its epoch, and a search returns to the newest.
  await runStep("publish");
  await waitForText("#figures", "Epoch 180000003");
  await waitForText("#source-epoch", "180000002");
  await page.fill("#search", "11.0");
  await waitForText("#source-epoch", "180000003");

  await page.locator("#sources tbody a").first().selectText();
  await runStep("fail");
  await waitForText("#figures", "Epoch 180000004");
  assert.equal(await page.evaluate(() => String(getSelection())), "11.0.0.0/24");

  await page.focus("#earlier");
  for (const epoch of ["180000003", "180000002", "180000001", "180000000, 2027-01-15 08:00:00 UTC"]) {
    await page.keyboard.press("Enter");
    await waitForText("#epoch-title", epoch);
  }
  await waitForText("#activity", "ntp flood, 100,000+ pps");
  await runStep("withhold");
  await runStep("publish");
  await page.locator("#latency rect.withheld").click();
  await waitForText("#contributors", /m01 absent\s*m02 partial\s*m03/);
  await waitForText("#activity", "Unknown: the epoch is withheld.");
  await page.goBack();
  await page.fill("#search", "");

  await page.setViewportSize({ width: 360, height: 740 });
  await page.locator("#sources").getByText("and 1 more").click();
  const box = await page.locator("#sources").getByRole("link", { name: "12.0.0.9/32" }).boundingBox();
  assert(box && box.x + box.width <= 360);
  assert(await page.evaluate(() => [...document.querySelectorAll("html, .card")].every(
    (element) => element.scrollWidth <= element.clientWidth)));
}

/** @param {Context} context */
export async function showFailures({ page, proxy, waitForText, signIn, runStep }) {
  await signIn();
  await waitForText("#alerts", /output \S+list is not being applied: false ended with exit status: 1/);
  await waitForText("#figures", "an output is failing");
  await waitForText("#situation", /own hosts\s*1 reported by others\s*45\.0\.3\.4\/32 telnet scan/);

  for (const [mode, expected] of /** @type {const} */ ([
    ["bad-gateway", "its proxy answers with HTTP status 502"],
    ["login-page", "such as a proxy's login page"],
    ["reset", "it has stopped"],
    ["hang", "did not answer within 4 s"],
  ])) {
    proxy.mode = mode;
    await waitForText(".outdated #alerts", expected);
  }
  [proxy.mode, proxy.pathPattern] = ["reset", /sources/];
  await page.fill("#search", "45");
  await waitForText("body:not(.outdated) #sources", "The gateway cannot be reached");
  proxy.mode = "forward";
  await waitForText("#sources", "45.0.3.0/24");

  await runStep("withhold");
  await waitForText("#alerts", "withheld: 3 members contributed in full, and a result needs 5");
  await waitForText("#alerts", /This member is absent from the newest epoch\. This gateway (did not submit|has no record)/);
  await runStep("fail");
  await waitForText("#alerts", "The newest epoch failed");
  await waitForText("#sources", "The epoch is failed, so its sources are unknown.");
  await waitForText("#figures", /Contributors\s*unknown/);
  await runStep("wait");
  await waitForText("#alerts", /Results are overdue.*silent for over a minute: 127\.0\.0\.1/);
  await waitForText("#figures", /Blocklist\s*unknown/);
}

/** @param {Context} context */
export async function keepFocusOnHost({ page, waitForText, signIn, runStep }) {
  await signIn();
  await page.getByRole("link", { name: "Blocklist" }).click();
  await page.getByRole("button", { name: "Exempt 11.0.5.1/32" }).focus();
  // The new hosts move that one from the first row to the sixth.
  await runStep("publish");
  await waitForText("#page", "1–12 of 30");
  await page.keyboard.press("Enter");
  assert.equal(await page.inputValue("#exemption-prefix"), "11.0.5.1/32");
  const expected = Array.from({ length: 12 }, (_, index) => `11.0.${index}.1/32`);
  assert.deepEqual(await page.locator("#sources tbody a").allInnerTexts(), expected);
}

/** @param {Context} context */
export async function confirmRiskyExemptions({ page, waitForText, signIn }) {
  await signIn();
  await page.getByRole("link", { name: "Exemptions" }).click();
  /** @param {string} prefix */
  const requestExemption = async (prefix) => {
    await page.click("#add-exemption");
    await page.getByLabel("Reason").fill("test");
    await page.fill("#exemption-prefix", prefix);
    await page.keyboard.press("Enter");
    await page.keyboard.press("Enter");
  };
  for (const [prefix, expected] of Object.entries({
    "11.0.0.1": "11.0.0.1/32 is already exempt permanently (contract)",
    "::ffff:11.0.0.1": "11.0.0.1/32 is already exempt",
    "2A00:0001:0::/64": "2a00:1::/64 is already exempt",
    "0.0.0.0/0": "covers every IPv4 address",
    "2000::/3": "covers more than a /32",
  })) {
    await requestExemption(prefix);
    await waitForText("#exemption-dialog", expected);
    await page.click("#exemption-cancel");
  }
  await page.reload();
  await waitForText("#sources", /11\.0\.0\.1\/32\s*contract.*2a00:1::\/64\s*contract/);
  await waitForText("#page", "1–2 of 2");

  await requestExemption("11.0.0.1");
  await page.getByLabel("Exempt it anyway").check();
  await page.getByRole("button", { name: "Confirm" }).click();
  await waitForText("#sources", /11\.0\.0\.1\/32\s*test/);
}

/** @param {Context} context */
export async function emptyLastPage({ page, waitForText, signIn }) {
  await signIn();
  await page.getByRole("link", { name: "Exemptions" }).click();
  await waitForText("#page", "1–12 of 13");
  await page.click("#next");
  await page.getByRole("button", { name: "End exemption 11.0.0.13/32" }).click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await waitForText("#page", "1–12 of 12");
  assert.equal(await page.locator("#sources tbody tr").count(), 12);

  await page.evaluate(() => location.assign("#list=blocklist&offset=120"));
  await waitForText("#page", "25–30 of 30");
  await waitForText("#sources", "12.0.29.1/32");
}

/** @param {Context} context */
export async function selectTableText({ page, waitForText, signIn, runStep }) {
  await signIn();
  await page.locator("#sources tbody a").first().selectText();
  await runStep("fail");
  await waitForText("#epoch-title", "180000003");
  await page.waitForResponse(/v1\/status/);
  assert.match(await page.innerText("#lists"), /in epoch 180000002.*11\.0\.0\.0\/24.*1–12 of 30/s);
  await page.evaluate(() => getSelection()?.empty());
  await waitForText("#lists", /in epoch 180000003.*The epoch is failed/s);
}

/** @param {Context} context */
export async function lookUpWithoutGateway({ page, proxy, waitForText, signIn }) {
  await signIn();
  for (const [mode, expected] of /** @type {const} */ ([["reset", "cannot be reached"], ["hang", "Loading…"]])) {
    proxy.mode = "forward";
    await page.fill("#search", "13.0.0.1");
    await waitForText("#verdict", "13.0.0.1/32 is not listed");
    await waitForText("#sources", "Nothing in this epoch matches.");
    proxy.mode = mode;
    await page.locator("body.outdated").waitFor();
    await page.fill("#search", "11.0.0.1");
    await waitForText("#verdict", expected);
    await waitForText("#sources", expected);
  }
}

/** @param {Context} context */
export async function showGroups({ page, waitForText, signIn }) {
  const healthy = { is_reachable: true, has_leader: true, node_count: 3, live_node_count: 3 };
  /** @type {Record<string, object>} */
  let groups = { a: healthy, b: { ...healthy, live_node_count: 2 }, c: healthy, d: { ...healthy, is_spare: true } };
  await page.route("**/v1/status", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...await response.json(), groups } });
  });
  await signIn();
  await waitForText("#groups .warning", "group b: 2 of 3 nodes");
  await waitForText("#groups .good", "group d: 3 nodes, spare");

  groups = { ...groups, b: { is_reachable: false, is_spare: true, is_in_maintenance: true }, d: healthy };
  await waitForText("#groups .warning", "group b: unreachable, spare, in maintenance");
  await waitForText("#alerts .warning", /Group b is unreachable.*Results continue/);
  groups = { ...groups, c: { ...healthy, is_silent: true } };
  await waitForText("#alerts .bad", "Group c is not answering the other groups.");
  groups = { a: { ...healthy, has_leader: false }, b: healthy, c: healthy };
  await waitForText("#groups .bad", "group a: without a leader");
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

/**
 * Asserts that the page needs no horizontal scrolling, and that the first screen has `selector`.
 * @param {Context["page"]} page
 * @param {string} selector
 */
async function assertFitsScreen(page, selector) {
  const box = await page.locator(selector).boundingBox();
  assert(box && box.y >= 0 && box.y + box.height <= (page.viewportSize()?.height ?? 0), JSON.stringify(box));
  assert(await page.evaluate(() => [...document.querySelectorAll("html, .card")].every(
    (element) => element.scrollWidth <= element.clientWidth)));
}

/** @param {Context} context */
export async function followFloods({ page, proxy, waitForText, signIn, runStep }) {
  await page.setViewportSize({ width: 360, height: 740 });
  await signIn();
  // A result from before the browser's start could be overdue by now.
  await runStep("publish");
  await waitForText("#situation", /This member\s*Unknown.*Several members\s*No shared flood/);
  await runStep("flood");
  await waitForText("#situation .bad", /This member\s*Flooded now\s*198\.18\.\d\.0\/24 ntp, [\d.]+ Mpps.*And 2 more/);
  await waitForText("#situation .warning", /Several members\s*Flooded now\s*syn, at least 100 kpps/);
  await waitForText("#floods", /198\.18\.0\.0\/24\s*ntp.*Gbit\/s.*UTC\s*no/);
  await assertFitsScreen(page, "#situation");
  assert.match(await page.title(), /^Flooded/);

  await waitForText("#timeline", /This member: ntp.*Several members: syn.*UTC.*07:55.*30 new entries.*0 removed/);
  await waitForText("#changes", /This member flooded 198\.18\.\d\.0\/24 ntp.*Listed 11\.0\.0\.1\/32.* and 27 more/);
  await page.getByRole("link", { name: "1 hour" }).click();
  await waitForText("#timeline .time-axis", "07:30");
  await waitForText("#latency .time-axis", /0[78]:\d\d/);

  // An old answer must not pass for the present one.
  proxy.mode = "reset";
  await waitForText("#situation", /This member\s*Unknown\s*The gateway does not answer/);
  proxy.mode = "forward";
  await runStep("share flood");
  await waitForText("#situation .bad", "also at others");
  await runStep("publish");
  await waitForText("#floods", /198\.18\.0\.0\/24\s*ntp.*UTC\s*earlier/);
  assert.doesNotMatch(await page.innerText("#situation"), /also at others/);
  await runStep("end flood");
  await waitForText("#situation", /This member\s*Not flooded.*Several members\s*Unknown\s*The newest epoch is failed/);
  await waitForText("#changes", "Own flood ended");
  await runStep("withhold");
  await waitForText("#contributors", /m03 window gap.*Window gap: the member lacked records earlier/);
  await waitForText("#figures", "with a window gap (recently lacked records)");
}

/** @param {Context} context */
export async function exportOwnHosts({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#situation", "150 reported by others");
  await page.getByRole("link", { name: "List and export the reported hosts" }).click();
  await waitForText("#page", "1–12 of 150");
  await waitForText("#sources", /45\.0\.0\.1\/32\s*telnet scan\s*3\+\s*1\s*2027-01-15 08:00:00 UTC/);
  await page.fill("#search", "45.0.2");
  await page.selectOption("#since", "All retained");
  await waitForText("#page", "1–12 of 50");
  /** @param {string} selector */
  const downloadLines = async (selector) => {
    const [download] = await Promise.all([page.waitForEvent("download"), page.click(selector)]);
    return (await readFile(await download.path(), "utf8")).trim().split("\n");
  };
  assert.equal((await downloadLines("#export")).length, 51);
  await page.getByLabel("Contact address for X-ARF").fill("abuse@example.net");
  const reports = (await downloadLines("#export-xarf")).map((line) => JSON.parse(line));
  assert.deepEqual([reports.length, reports[0].reporter.contact], [50, "abuse@example.net"]);
  await page.setViewportSize({ width: 360, height: 740 });
  await page.evaluate(() => scrollTo(0, 0));
  await assertFitsScreen(page, "#situation");
}

/** @param {Context} context */
export async function searchByOrigin({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#sources", /11\.0\.1\.0\/24.*DE AS64500 Example Net cloud research/);
  await waitForText("#sources", "AS64501 =cmd|\"A\", <script>alert(1)</script>");
  assert.equal(await page.locator("main script").count(), 0);
  await page.getByRole("link", { name: "AS64500" }).first().click();
  await waitForText("#page", "1–3 of 3");
  assert.equal(await page.inputValue("#asn"), "64500");
  await page.getByRole("link", { name: "Blocklist" }).click();
  await page.selectOption("#tag", "research");
  await waitForText("#page", "1–2 of 2");
  await page.fill("#country", "de");
  await waitForText("#page", "1–1 of 1");
  await page.evaluate(() => location.assign("#search=11.0.2.1"));
  await waitForText("#verdict", /is listed.*AS64501 =cmd/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#export")]);
  assert.match(await readFile(await download.path(), "utf8"), /,64501,"'=cmd/);
}

/** @param {Context} context */
export async function browseTrends({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#trend-ranking", /telnet\s*3\.33\s*unknown/);
  await waitForText("#trend-series", /telnet.*08:00:00 UTC: 2.*09:00:00 UTC: 4.*Sources per epoch, for each hour/);
  await page.getByRole("link", { name: "Ports" }).click();
  await waitForText("#trend-ranking", /Share of epochs.*tcp\/23\s*67%/);
  await page.getByRole("link", { name: "Networks" }).click();
  await page.locator("#trend-ranking").getByRole("link", { name: "AS64501" }).click();
  await waitForText("#trend-series h3", "AS64501 =cmd|\"A\", <script>alert(1)</script>");
  await page.getByRole("link", { name: "13 months" }).click();
  await waitForText("#trend-series", /AS64501.*2026-01.*for each day/);
  await page.getByRole("link", { name: "Vectors" }).click();
  await waitForText("#trend-series h3", "ntp");
  await page.setViewportSize({ width: 360, height: 740 });
  await page.getByRole("link", { name: "Networks" }).click();
  await waitForText("#trend-ranking", "AS64501");
  await page.evaluate(() => scrollTo(0, 0));
  await assertFitsScreen(page, "#situation");
}

/** @param {Context} context */
export async function showFailedReload({ waitForText, signIn }) {
  await signIn();
  await waitForText("#alerts .bad", /The last reload failed, so the previous settings still apply: .*template/);
}

/** @param {Context} context */
export async function showSlowScans({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#sensitivity", /IPv4 Internet from [\d.]+ [kM]pps, or from [\d.]+ [kM]pps as a slow scan/);
  await waitForText("#sensitivity", "16,384 unused addresses, sampled 1:10000");
  await page.getByRole("link", { name: "Blocklist" }).click();
  await page.getByLabel("Kind").selectOption("slow scan");
  await waitForText("#page", "1–1 of 1");
  await waitForText("#sources", /11\.0\.0\.2\/32.*telnet slow scan/);
  await page.fill("#search", "11.0.0.2");
  await waitForText("#verdict", /reported telnet slow scan.*stays listed until its next turn/);
}

/** @param {Context} context */
export async function requireFlowRecords({ page, waitForText, signIn, runStep }) {
  await signIn();
  await runStep("count records");
  await runStep("send record");
  await waitForText("#exporters", "sending");
  assert.match(await page.innerText("#situation"), /This member\s*Unknown\s*The gateway has not yet seen enough/i);
  await runStep("count records");
  await runStep("send record");
  await waitForText("#situation", /This member\s*Not flooded/);

  await page.route("**/v1/status", async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace(/"millis_without_records":\d+/, "\"millis_without_records\":140000");
    await route.fulfill({ response, body });
  });
  await waitForText("#situation", /This member\s*Unknown\s*The gateway has no recent flow records/);
  await waitForText("#alerts .bad", /no flow record for over a minute: 127\.0\.0\.1/);
  await waitForText("#exporters", /no record for \d+ s/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

/** @param {Context} context */
export async function showMoreChanges({ page, waitForText, signIn }) {
  await signIn();
  await page.getByRole("link", { name: "1 hour" }).click();
  await waitForText("#changes", /11\.0\.54\.1.*This member flooded 198\.18\.0\.0\/24 ntp.*5 earlier rows of this period/);
  assert.doesNotMatch(await page.innerText("#changes"), /11\.0\.4\.1/);
  await page.getByRole("link", { name: "Show more" }).click();
  await waitForText("#changes", /Listed 11\.0\.4\.1.*Listed 11\.0\.0\.1/);
  assert.doesNotMatch(await page.innerText("#changes"), /not shown/);
}

/** @param {Context} context */
export async function countOwnReports({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#figures", /Reported only by others.*of the blocklist/);
  assert.match(await page.innerText("#figures"), /Reported only by others\s*100\s/);
}

/** @param {Context} context */
export async function loseResultsInFlood({ page, waitForText, signIn, runStep }) {
  await signIn();
  await runStep("flood");
  await runStep("share flood");
  await waitForText("#situation .bad", "also at others");
  await waitForText("#timeline", /Several members: ntp, from [\d:]+ UTC until now/);
  for (const [step, cause] of Object.entries({ stall: "There is no recent result", fail: "The newest epoch is failed" })) {
    await runStep(step);
    await waitForText("#situation", cause);
    assert.doesNotMatch(await page.innerText("#situation"), /also at others/);
    await waitForText("#floods", /198\.18\.0\.0\/24\s*ntp.*?UTC\s*unknown/);
    await waitForText("#timeline", /Several members: ntp, from [\d:]+ UTC to at least [\d:]+ UTC, and unknown since then/);
  }
}

/** @param {Context} context */
export async function followVectorLink({ page, waitForText, signIn, runStep }) {
  await signIn();
  await page.evaluate(() => location.assign("#epoch=180000002"));
  await waitForText("#source-epoch", "180000002");
  await runStep("share flooder");
  await page.locator("#situation").getByRole("link", { name: "ntp" }).click();
  await waitForText("#sources", /13\.0\.0\.0\/24.*ntp flood/);
}

/** @param {Context} context */
export async function nameFirstFailedEpoch({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#alerts", "Every epoch has failed since");
  assert.match(await page.innerText("#alerts"), /Every epoch has failed since epoch 180000001 /);
}

/** @param {Context} context */
export async function stateMinReporters({ waitForText, signIn, runStep }) {
  await signIn();
  await runStep("publish");
  await waitForText("#situation", "A flood of fewer than 4 members stays private");
}

/** @param {Context} context */
export async function openInvalidTrendKey({ page, signIn }) {
  await signIn();
  await page.evaluate(() => location.assign("#trend_key=zzz"));
  await page.locator("#trend-series .bad").waitFor();
  assert.match(await page.innerText("#trend-series"), /service.*zzz/);
}

/** @param {Context} context */
export async function signOut({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("header", /m01.*group a/s);
  await page.click("#sign-out");
  await waitForText("#alerts", "needs its API token");
  assert.deepEqual([(await page.innerText("header")).trim(), await page.title()], ["Sodalis", "Sodalis"]);
}

/** @param {Context} context */
export async function dateMissedChanges({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#changes", "Shared flood ended");
  assert.match(await page.innerText("#changes"),
    /08:01:00\s*Shared flood ended ntp\s*08:00:30\s*Listed 11\.0\.0\.1\/32\s*08:00:30\s*Several members flooded ntp/);
  await waitForText("#timeline", /08:00:30 UTC: 1 listed.*Several members: ntp, from 08:00:30 UTC to 08:01:00 UTC/);
}

/** @param {Context} context */
export async function showStoppedRecords({ page, waitForText, signIn }) {
  await signIn();
  await waitForText("#timeline", /This member: ntp, from 08:00:00 UTC to /);
  assert.match(await page.innerText("#changes"), /08:00:20\s*Flow records stopped during a flood 198\.18\.1\.0\/24 ntp/);
  assert.equal(await page.locator("#changes .good").count(), 0);
  await waitForText("#timeline", "to 08:00:20 UTC, when the flow records stopped");
}

/**
 * Each flood has 2 Mpps and 7.5 Gbit/s, and at most three run at once. The packet rates have noise.
 * @param {Context} context
 */
export async function showSentFloods({ waitForText, signIn }) {
  await signIn();
  const rates = String.raw`(1\.9\d?|2(\.0\d|\.1)?) Mpps\s*7\.[45]\d? Gbit/s`;
  for (const [index, time] of ["08:00:40", "08:01:10", "08:01:20", "08:01:10"].entries()) {
    const destination = `198\\.18\\.${index + 1}\\.0/24`;
    await waitForText("#floods", new RegExp(`${destination}\\s*ntp\\s*${rates}\\s*${time} UTC`));
  }
  await waitForText("#situation", /(5\.[7-9]\d?|6(\.[0-3]\d?)?) Mpps and 22\.\d Gbit\/s in all/);
  await waitForText("#situation", "First seen 08:00:40 UTC, last seen 08:01:40 UTC");
  await waitForText("#timeline", /This member: ntp, from 08:00:40 UTC until now/);
}
