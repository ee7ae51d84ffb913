// The reading room in Chromium, against a real network. With SHOTS=FOLDER it also leaves a picture of each kind of page there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { type TestContext, after, test } from "node:test";
import axe from "axe-core";
import { type BrowserContextOptions, type Page, chromium } from "playwright-core";
import { Reader, hex, utf8 } from "../verify/codec.ts";
import { parseGenesis, verifyProof } from "../verify/index.ts";
import { Forger } from "./forge.ts";
import { type Conduct, type Reply, honestly, hostileName, letter, openLibrary, openProxy } from "./library.ts";

const library = await openLibrary();
const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
});
after(() => browser.close().then(library.close));

const papers = `#/${library.collection}/skerry%2Fpapers`;
const toAda = `${papers}/Letters/1911%20to%20Ada.txt`;
const film = readFileSync(library.at("papers/Relief.mp4"));

/** A reader has a new browser profile, and a gateway of their own that is honest until told otherwise. */
async function reader(t: TestContext, options: BrowserContextOptions = {}) {
  const gateway = await openProxy(library.gateway);
  const context = await browser.newContext({ viewport: { width: 1280, height: 860 }, timezoneId: "Europe/London", ...options });
  const page = await context.newPage();
  const complaints: string[] = [];
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => void (/Content Security Policy/.test(message.text()) && complaints.push(message.text())));
  t.after(async () => {
    await context.close();
    gateway.close();
    assert.deepEqual(complaints, []);
  });
  const r = {
    page, gateway, context,
    address: `${gateway.url}/read/`,
    go: (fragment: string) => page.goto("about:blank").then(() => page.goto(r.address + fragment)),
    follow: (name: string) => page.getByRole("link", { name }).first().click(),
    async sees(...texts: (string | RegExp)[]) {
      for (const text of texts) await page.getByText(text).first().waitFor().catch(async () => assert.fail(`no "${text}" in:\n${await page.innerText("body")}`));
    },
    async isWarned(text: string | RegExp) {
      await r.sees(/^Warning\./, text);
      assert.equal(await page.locator("[role=alert].alarm").count(), 1);
      assert.equal(await page.locator("pre, img, video, audio, table, .seal").count(), 0);
    },
    async downloads(): Promise<Buffer> {
      const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: /^Download \(/ }).click()]);
      return readFileSync(await download.path());
    },
    /** keepsACopy moves to a page that `lanternpost` has written. */
    keepsACopy(...flags: string[]) {
      r.address = "file://" + library.at(library.run("reading-room", "--gateway", gateway.url, ...flags).page);
    },
    async playsFrom(seconds: number) {
      await page.waitForFunction(() => (document.querySelector("video")?.readyState ?? 0) > 0);
      await page.locator("video").evaluate((video: HTMLVideoElement, seconds) => void Object.assign(video, { muted: true, currentTime: seconds }).play().catch(() => {}), seconds);
    },
    reaches: (seconds: number) => page.waitForFunction((seconds) => document.querySelector("video")!.currentTime > seconds, seconds),
  };
  return r;
}

const changing = (paths: RegExp, change: (reply: Reply) => unknown): Conduct => async (path, honest) => {
  const reply = await honest(path);
  if (paths.test(path)) change(reply);
  return reply;
};
const flipByte = (reply: Reply) => (reply.body[reply.body.length >> 1] ^= 1);
const ok = (body: Uint8Array | string): Reply => ({ status: 200, headers: {}, body: Buffer.from(body) });
const notFound: Reply = { ...ok("no"), status: 404 };
/** showingFirst passes the first revision off as the newest, and so calls it fresh, as no honest gateway does. */
const showingFirst: Conduct = async (path, honest) => {
  const reply = await honest(path.replace(/papers\?proof/, `papers?revision=${library.first}&proof`));
  if (/papers\?proof/.test(path)) reply.headers["lanternpost-fresh"] = "true";
  return reply;
};

test("the front page leads to a file, which the browser checks", async (t) => {
  const r = await reader(t);
  await r.page.goto(library.gateway);
  await r.sees("The network is");
  for (const name of ["Collection " + library.collection.slice(0, 8), "The Skerry Point Lighthouse Papers", "Letters", "1911 to Ada.txt"]) await r.follow(name);
  await r.sees("Every byte checked.", `signed revision ${library.second}`, "5 of the 7 peers", /stewards vouch that it was saved after \d+ \w+ 20/, "the newest revision is the gateway’s word");
  assert.equal(await r.page.textContent("pre"), letter);
  assert.deepEqual(await r.page.locator(".trail a").allTextContents(), ["Collections", "Collection " + library.collection.slice(0, 8), "The Skerry Point Lighthouse Papers", "Letters"]);
  assert.equal((await r.downloads()).toString(), letter);
});

test("a gateway that cached a revision before it was stamped comes to say when it was saved", async (t) => {
  const r = await reader(t);
  library.run("add", "minutes", "just now");
  for (let tries = 0; ; tries++) {
    await r.go(`#/${library.collection}/just%20now`);
    await r.sees("stewards vouch");
    if (await r.page.getByText(/saved after .*, and before /).count()) break;
    assert(tries < 60, "it never got its stamp");
    await r.page.waitForTimeout(1000);
  }
});

// This goes straight to the real gateway, so that the browser's own cache takes part.
test("a browser that came before the stamp never calls the stamped proof unanchored", async () => {
  let name = "";
  const visit = async (page: Page) => {
    await page.goto("about:blank").then(() => page.goto(`${library.gateway}/read/#/${library.collection}/${name}`));
    await page.getByText("stewards vouch").waitFor();
    return page.innerText("main");
  };
  const early = await browser.newPage();
  for (let tries = 0; !name || /and before/.test(await visit(early)); tries++) library.run("add", "minutes", (name = `new${tries}`));
  for (let tries = 0; !/and before/.test(await visit(await browser.newPage())); tries++) {
    assert(tries < 30, "it never got its stamp");
    await early.waitForTimeout(3000);
  }

  // By then the charter has expired, and only the stamp anchors the proof.
  const newcomer = await browser.newPage();
  for (const page of [early, newcomer]) await page.clock.setFixedTime(Date.now() + 2 * 3600_000);
  assert.doesNotMatch(await visit(newcomer), /unanchored|not yet dated/);
  assert(!/The proof is (unanchored|not yet dated)/.test(await visit(early)), "the early reader is told that the writer could have made the proof up");
});

test("an honest gateway refuses, and is not blamed, if it cannot reach this browser's floor", async (t) => {
  const r = await reader(t);
  await r.page.goto(`${library.gateway}/read/${papers}`);
  await r.sees("Relief.mp4");
  await r.page.evaluate(() => Object.keys(localStorage).forEach((key) => localStorage.setItem(key, "99999.1 00")));
  for (const place of [toAda, `${papers}?history`]) {
    await r.page.goto("about:blank").then(() => r.page.goto(`${library.gateway}/read/${place}`));
    await r.sees("This cannot be had just now", "as new as the one this browser has seen");
  }
});

test("a long folder can be filtered, and names are only ever text", async (t) => {
  const r = await reader(t);
  await r.go(`${papers}/Logbook`);
  await r.sees(/^2,500 items$/);
  await r.page.getByRole("button", { name: "Show more" }).click();
  assert.equal(await r.page.locator("tbody tr").count(), 1000);
  await r.page.getByLabel("Filter by name").fill("DAY 249");
  await r.sees("13 of 2,500 items", "day 2499.txt", "day 0249.txt"); // each word is looked for by itself
  await r.go(`${papers}/Letters`);
  await r.page.getByLabel("Filter by name").fill("emile");
  await r.sees("1 of 3 items");
  await r.page.getByLabel("Filter by name").fill("");
  await r.follow(hostileName);
  await r.sees("<b>not bold</b>");
  await r.go(`${papers}/Letters/absent`);
  await r.sees("this browser has checked that");
});

test("a cited link shows its revision for good, to a browser that has seen a newer one", async (t) => {
  const r = await reader(t);
  await r.go(toAda);
  await r.follow("All revisions");
  await r.sees("As received from the family.", "now transcribed in full", /Its writer’s clock said .* at \d\d:\d\d:\d\d/);
  await r.follow(`Revision ${library.first}`);
  await r.sees("A first draft.", "This is an earlier revision");
  const cited = await r.page.getByLabel("A permanent link").inputValue();
  assert.equal(cited, r.page.url());
  await r.follow("Go to the newest");
  await r.sees("My dear Ada");

  const otherHash = cited.slice(0, -1) + (cited.endsWith("0") ? "1" : "0");
  for (const damaged of [cited + ".", cited + ")", cited.slice(0, -9), cited.replace(/sion=.*/, ""), cited.replace(/revision=.*/, ""), cited.replace(/manifest=./, "manifest=x"), otherHash, r.address + toAda + "?history."]) {
    await r.go(new URL(damaged).hash);
    await r.sees("This link is damaged");
    assert.equal(await r.page.locator("pre, .seal, .alarm").count(), 0);
    assert.doesNotMatch(await r.page.innerText("main"), /dishonest/);
  }
  r.gateway.conduct = (path, honest) => honest(path.replace(`revision=${library.first}`, `revision=${library.second}`));
  await r.go(`${toAda}?revision=${library.first}`);
  await r.isWarned("not the revision that this link cites");
});

test("pictures and sound are previewed, and stored pages run no script", async (t) => {
  const r = await reader(t);
  for (const [name, width] of [["Lens.png", 1200], ["Plan of the tower.svg", 200]] as const) {
    await r.go(`${papers}/${name}`);
    await r.page.waitForFunction((width) => document.querySelector("img")?.naturalWidth === width, width);
  }
  assert.match((await r.page.getAttribute("img", "src"))!, /^data:/);
  await r.go(`${papers}/Foghorn.wav`);
  await r.page.waitForFunction(() => document.querySelector("audio")?.duration === 5);
  await r.go(`${papers}/Exhibit.html`);
  await r.sees("<h1>An exhibit</h1>");
  await r.follow("Open at the gateway, unchecked");
  await r.page.getByRole("heading", { name: "An exhibit" }).waitFor();
  await r.go("");
  assert.equal(await r.page.evaluate(() => localStorage.getItem("owned")), null);
});

test("a long film seeks without being fetched, and its download is exact", async (t) => {
  const r = await reader(t);
  r.gateway.conduct = async (path, honest) => (path.startsWith("/files/") ? notFound : honest(path));
  await r.go(`${papers}/Relief.mp4`);
  await r.playsFrom(480);
  await r.reaches(481);
  t.diagnostic(`${r.gateway.sentBytes} bytes were fetched of ${film.length}`);
  assert(r.gateway.sentBytes < film.length / 2);
  await r.sees("Checked as it plays.");
  assert((await r.downloads()).equals(film));
});

test("a film still plays and seeks where the browser allows no service worker", async (t) => {
  const r = await reader(t);
  await r.page.addInitScript("delete Navigator.prototype.serviceWorker");
  await r.go(`${papers}/Relief.mp4`);
  await r.page.getByRole("button", { name: "Fetch and check" }).click();
  await r.playsFrom(480);
  await r.reaches(480.5);
});

test("a byte that is altered in the middle of a film stops it", async (t) => {
  const r = await reader(t);
  await r.go(`${papers}/Relief.mp4`);
  await r.playsFrom(0);
  await r.reaches(0.2);
  r.gateway.conduct = changing(/chunks/, flipByte);
  await r.playsFrom(400).catch(() => {}); // The player may have read ahead, and be gone already.
  await r.isWarned("do not have the hash");
});

test("a byte that is altered in a download stops it", async (t) => {
  const r = await reader(t);
  r.keepsACopy();
  r.page.on("download", () => assert.fail("it was downloaded"));
  await r.go(`${papers}/Relief.mp4`);
  await r.sees("Fetch and check");
  let chunks = 0;
  r.gateway.conduct = changing(/chunks/, (reply) => ++chunks === 20 && flipByte(reply));
  await r.page.getByRole("button", { name: /^Download \(/ }).click();
  await r.isWarned("do not have the hash");
});

const lies: Record<string, [Conduct, string | RegExp]> = {
  "a byte of the file": [changing(/chunks/, (reply) => reply.body.includes("My dear Ada") && reply.body.write("Eve", reply.body.indexOf("Ada"))), "do not have the hash"],
  "a byte of the index": [changing(/chunks/, (reply) => reply.body.includes("Ada.txt") && flipByte(reply)), "do not have the hash"],
  "a byte of the manifest": [changing(/\?revision=[\d.]+$/, flipByte), "not those that the proof is for"],
  "a byte of the proof": [changing(/proof$/, (reply) => (reply.body[300] ^= 1)), /signature is wrong|votes are wrong/],
  "another folder, with its true proof": [(path, honest) => honest(path.replace("skerry%2Fpapers", "minutes")), "the proof is for something else"],
  "far too many bytes": [changing(/chunks/, (reply) => (reply.body = Buffer.alloc(5 << 20))), "longer than it can be"],
};
for (const [lie, [conduct, warning]] of Object.entries(lies)) {
  test(`a gateway that lies gets a warning: ${lie}`, async (t) => {
    for (const standalone of [false, true]) {
      const r = await reader(t);
      if (standalone) r.keepsACopy();
      r.gateway.conduct = conduct;
      await r.go(toAda);
      await r.isWarned(warning);
      r.gateway.conduct = honestly; // The browser has been told to cache the lie for a year.
      await r.page.getByRole("button", { name: "Try again" }).click();
      await r.sees("Every byte checked.", "My dear Ada");
    }
  });
}

test("a gateway that shows the past, or hides what this browser has seen, gets a warning", async (t) => {
  const r = await reader(t);
  r.gateway.conduct = showingFirst;
  await r.go(toAda);
  await r.sees("A first draft.", "is the gateway’s word"); // A new browser cannot know better.
  r.gateway.conduct = honestly;
  await r.go(toAda);
  await r.sees("My dear Ada");

  r.gateway.conduct = showingFirst;
  await r.go(toAda);
  await r.isWarned(`has seen proof of revision ${library.second}, but the gateway offers ${library.first}`);
  r.gateway.conduct = changing(/\?log/, (reply) => (reply.body = Buffer.from(JSON.stringify(JSON.parse(`${reply.body}`).slice(1)))));
  await r.go(`${papers}?history`);
  await r.isWarned(`lists nothing after ${library.first}`);
  r.gateway.conduct = async (path, honest) => (path.startsWith("/v1/folders/") ? ok("[]") : /papers\?/.test(path) ? notFound : honest(path));
  for (const place of [papers, `#/${library.collection}`]) {
    await r.go(place);
    await r.isWarned("says that there is no such folder");
  }
});

test("a copy keeps one floor for all gateways", async (t) => {
  const r = await reader(t);
  r.keepsACopy("--shelve", `${library.collection},Maritime history`);
  await r.go("");
  await r.page.getByLabel("The gateway to read through").fill(library.gateway);
  await r.page.keyboard.press("Enter");
  for (const name of ["Maritime history", "The Skerry Point", "Letters", "1911 to Ada"]) await r.follow(name);
  await r.sees("Every byte checked.");
  await r.go(toAda); // Now it has a floor to send, so the browser first asks the real gateway whether it may.
  await r.sees("Every byte checked.", "no older than any");
  assert.equal(r.gateway.sentBytes, 0);

  r.gateway.conduct = showingFirst;
  await r.go("");
  await r.page.getByLabel("The gateway to read through").fill(r.gateway.url);
  await r.page.keyboard.press("Enter");
  await r.page.getByLabel("Open a cited link").fill(`https://library.example/read/${toAda}`);
  await r.page.keyboard.press("Enter");
  await r.isWarned("showing the past");
});

test("a copy that was saved from the gateway plays a film once it has checked all of it", async (t) => {
  const r = await reader(t);
  await r.page.goto(`${library.gateway}/read/`);
  const [download] = await Promise.all([r.page.waitForEvent("download"), r.follow("Save a copy")]);
  await download.saveAs(library.at("saved.html"));
  r.address = "file://" + library.at("saved.html");
  await r.go(`${papers}/Relief.mp4`);
  await r.page.getByRole("button", { name: "Fetch and check" }).click();
  await r.playsFrom(480);
  await r.reaches(480.5);
  await r.sees("Every byte checked.");
});

test("a name that is deleted and written again while it is being opened is no lie", async (t) => {
  const r = await reader(t);
  library.run("put", "again", "minutes/1920.txt");
  await r.go(`#/${library.collection}/again`);
  await r.sees("The trustees met.");
  library.run("delete", "again");
  let again = "";
  r.gateway.conduct = changing(/again\?proof/, () => (again ||= library.run("put", "again", "minutes/1920.txt").revision));
  await r.go(`#/${library.collection}/again`);
  await r.sees("The trustees met.");
  await r.sees(`signed revision ${again}`);
});

test("a list that is too long for the page is no lie", async (t) => {
  const r = await reader(t);
  r.gateway.conduct = changing(/\?log|v1\/folders/, (reply) => {
    const items = JSON.parse(`${reply.body}`);
    const last = "," + JSON.stringify(items.at(-1));
    reply.body = Buffer.from(JSON.stringify(items).slice(0, -1) + last.repeat(Math.ceil((33 << 20) / last.length)) + "]");
  });
  await r.go(`${papers}?history`);
  await r.sees(`Revision ${library.second}`, /Only the newest [\d,]+ revisions are listed/);
  await r.go(`#/${library.collection}`);
  await r.sees("This list is too long");
  assert.equal(await r.page.locator(".alarm").count(), 0);
});

test("a folder that was really deleted, or a gateway that is down, is no lie", async (t) => {
  const r = await reader(t);
  library.run("add", "minutes", "mistake");
  await r.go(`#/${library.collection}/mistake`);
  await r.sees("1920.txt");
  library.run("delete", "mistake");
  await r.page.reload();
  await r.sees("This was withdrawn");
  await r.follow("See all revisions");
  await r.sees("It was withdrawn.", "1 file, 18 bytes");
  library.run("put", "note", "minutes/1920.txt");
  await r.go(`#/${library.collection}/note`);
  await r.sees("The trustees met.");
  await r.go(`#/${library.collection}/never`);
  await r.sees("That is only its word.");
  r.gateway.conduct = (path, honest) => (path.startsWith("/v1/") ? Promise.reject() : honest(path));
  await r.go(papers);
  await r.sees("The gateway does not answer");
  assert.equal(await r.page.locator(".alarm").count(), 0);
});

test("a folder called . or .. opens like any other", async (t) => {
  const r = await reader(t);
  for (const name of [".", ".."]) {
    library.run("add", "minutes", name);
    await r.go(`#/${library.collection}/${name}`);
    await r.follow("1920.txt");
    await r.sees("The trustees met.", "Every byte checked.");
    library.run("delete", name);
  }
});

/** doubtful has a reader meet a proof whose stamp the gateway has left off, though it calls it anchored, along with a gap. */
async function doubtful(r: Awaited<ReturnType<typeof reader>>) {
  const unstamped = new Reader(readFileSync(library.at("papers.receipt")).subarray(4)).string(14336);
  await r.page.clock.setFixedTime(Date.now() + 86_400_000);
  r.gateway.conduct = changing(/papers\?proof$/, (reply) => {
    reply.body = Buffer.from(unstamped);
    Object.assign(reply.headers, { "lanternpost-gap": "true", "lanternpost-fresh": "false", "lanternpost-anchored": "true" });
  });
  await r.go(toAda);
  await r.sees("The proof is not yet dated.", "There is a gap.", "My dear Ada");
}

test("a gap, a proof with no stamp, an unconfirmed revision and a fork are each told", async (t) => {
  const r = await reader(t);
  await doubtful(r);
  r.gateway.conduct = changing(/proof$/, (reply) => (reply.headers["lanternpost-fresh"] = "false"));
  await r.go(papers);
  await r.sees("There may be a newer revision.");
  await r.page.evaluate(() => Object.entries(localStorage).forEach(([key, floor]) => localStorage.setItem(key, floor.replace(/ .*/, " another-hash"))));
  await r.go(papers);
  await r.sees("There are two revisions with this number.", "This browser has seen another");
});

test("a list that the network has not confirmed says so", async (t) => {
  const r = await reader(t);
  r.gateway.conduct = changing(/v1\/folders/, (reply) => (reply.headers["lanternpost-fresh"] = "false"));
  await r.go(`#/${library.collection}`);
  await r.sees("This list is unconfirmed.");
});

const saying = (headers: Record<string, boolean>) =>
  changing(/v1\/(blocks|folders)/, (reply) => Object.entries(headers).forEach(([name, value]) => (reply.headers[`lanternpost-${name}`] = `${value}`)));

test("a page that says that something is not there has the notices that other pages have", async (t) => {
  const r = await reader(t);
  library.run("put", "gone", "minutes/1920.txt");
  library.run("delete", "gone");
  r.gateway.conduct = saying({ gap: true, fresh: false });
  for (const place of ["gone", "minutes/absent", "never", "never?history"]) {
    await r.go(`#/${library.collection}/${place}`);
    await r.sees("There is a gap.");
  }
});

test("the gateway's word that a revision is unanchored or unconfirmed is passed on", async (t) => {
  const r = await reader(t);
  library.run("put", "late", "minutes/1920.txt");
  library.run("delete", "late", "--proof", "late.proof");
  const marking = saying({ anchored: false, undated: false, unsure: true });
  const unstamped = Buffer.from(JSON.stringify([{ proof: readFileSync(library.at("late.proof")).toString("base64") }]));
  r.gateway.conduct = async (path, honest) => ({ ...(await marking(path, honest)), ...(path.endsWith("late?log") && { body: unstamped }) });
  await r.go(`#/${library.collection}/late`);
  await r.sees("This was withdrawn", "The proof is unanchored.");
  await r.go(`#/${library.collection}`);
  await r.sees("This rests on an unanchored revision.");
  await r.go(`${papers}?history`);
  await r.follow(`Revision ${library.first}`);
  await r.sees("This revision is unconfirmed.");
});

test("a prune is shown as a prune", async (t) => {
  const r = await reader(t);
  const place = `#/${library.collection}/pruned`;
  const added = library.run("add", "minutes", "pruned").revision;
  library.run("prune", "pruned", "--keep-from", added);
  await r.go(`${place}?history`);
  await r.sees(`only prunes those before ${added}`);
  await r.follow(`Revision ${added}`);
  await r.sees("is an order to prune, and has the same contents");
  const deleted = library.run("delete", "pruned").revision;
  const order = library.run("prune", "pruned", "--keep-from", deleted).revision;
  await r.go(place);
  await r.sees(`before revision ${order}, in which its owner pruned it`);
  await r.follow("See all revisions");
  await r.sees(`only prunes those before ${deleted}`, "It was withdrawn.");
  assert.equal(await r.page.getByText("It was withdrawn.").count(), 1);
});

test("a preview breaks its lines at carriage returns", async (t) => {
  const r = await reader(t);
  library.write("prices.csv", "item,price\rapple,1\r20 pears,3\r\n");
  library.run("put", "prices.csv", "prices.csv");
  await r.go(`#/${library.collection}/prices.csv`);
  await r.sees("20 pears");
  assert.equal(await r.page.textContent("pre"), "item,price\napple,1\n20 pears,3\n");
});

test("neither the network nor the owner is blamed for a proxy's error or another network's link", async (t) => {
  const r = await reader(t);
  await r.go(`${papers}?history`);
  const cited = await r.page.getByRole("link", { name: `Revision ${library.first}` }).first().getAttribute("href");
  await r.go(cited!.replace(library.collection, "ab".repeat(32)));
  await r.sees("A link from another network");
  r.gateway.conduct = async (path, honest) => (path.startsWith("/v1/") ? { ...ok("<html>Bad Gateway</html>"), status: 502 } : honest(path));
  await r.go(papers);
  await r.sees("such as a proxy, has answered in its place with the status 502");
});

test("a receipt with no stamp is to be exported again, and files that are shown below a link are compared", async (t) => {
  for (const name of ["a", "b", "c", "d"]) library.write(`releases/v2/${name}`, name);
  for (const name of ["latest", "zuletzt"]) symlinkSync("v2", library.at(`releases/${name}`));
  library.run("add", "releases", "releases", "--receipt", "releases.receipt");
  const r = await reader(t);
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("releases.receipt"));
  await r.sees("Export it again");
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("releases"));
  await r.sees("found no difference");
  // Which of the three names Chromium shows goes by their order on the disk. This is what it gives if a link comes first.
  for (const [name, text] of Object.entries({ a: "x", b: "y", c: "c", e: "e" })) library.write(`followed/latest/${name}`, text);
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("followed"));
  await r.sees("4 differences", "v2/a differs", "v2/b differs", "v2/d is missing", "v2/e is not in the receipt");
});

test("a receipt with a bridge that the page cannot check is not called valid", async (t) => {
  const r = await reader(t);
  const receipt = readFileSync(library.at("papers.receipt"));
  const proof = new Reader(receipt.subarray(4)).string(14336);
  // With no stamp, a proof ends with its empty bridge and a zero. Its length takes two bytes, with or without one more hash.
  const bridged = Buffer.concat([proof.subarray(0, -3), Uint8Array.of(1), Buffer.alloc(32, 7), Uint8Array.of(0, 0)]);
  const length = Uint8Array.of(bridged.length & 127 | 128, bridged.length >> 7);
  writeFileSync(library.at("bridged.receipt"), Buffer.concat([receipt.subarray(0, 4), length, bridged, receipt.subarray(6 + proof.length)]));
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("bridged.receipt"));
  await r.sees("The receipt is unchecked.", "The proof could not be checked in full.");
});

test("files to which an absolute link leads are not called missing", async (t) => {
  for (const path of ["site/index", "site/v2/a", "hiding/index"]) library.write(path, "text");
  symlinkSync(library.at("site/v2"), library.at("site/latest"));
  library.run("add", "site", "site", "--receipt", "site.receipt");
  const r = await reader(t);
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("site.receipt"));
  // This is what Chromium shows if the link comes first on the disk.
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("hiding"));
  await r.sees("This browser can compare only a part of this folder.", "1 file could not be compared.");
});

test("a receipt that has been replaced is checked when its path is chosen again", async (t) => {
  const receipt = readFileSync(library.at("papers.receipt"));
  writeFileSync(library.at("nightly.receipt"), receipt);
  const r = await reader(t);
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("nightly.receipt"));
  await r.sees("The receipt is valid.");
  receipt[receipt.length - 3]! ^= 1;
  writeFileSync(library.at("nightly.receipt"), receipt);
  // Playwright's own call may add a "change" that the browser's dialog does not send.
  const devtools = await r.page.context().newCDPSession(r.page);
  const { result } = await devtools.send("Runtime.evaluate", { expression: `document.querySelector("input[type=file]")` });
  await devtools.send("DOM.setFileInputFiles", { objectId: result.objectId!, files: [library.at("nightly.receipt")] });
  await r.sees("This receipt proves nothing.");
});

test("a copy checks a receipt and a folder with no network", async (t) => {
  const r = await reader(t, { offline: true });
  r.keepsACopy();
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("papers.receipt"));
  await r.sees("The receipt is valid.", "The Skerry Point Lighthouse Papers");
  cpSync(library.at("papers"), library.at("changed"), { recursive: true, filter: (path) => !path.endsWith("Correspondence") });
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("changed"));
  await r.sees("can compare only a part of this folder", "compared 2,508 files byte for byte", "1 link could not be compared. It is “Correspondence”");
  // A link leads to this folder, so Chromium may hide it. Its absence is then neither a match nor a difference.
  cpSync(library.at("changed"), library.at("hidden"), { recursive: true, filter: (path) => !path.endsWith("Letters") });
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("hidden"));
  await r.sees("3 files could not be compared.", "compared 2,505 files byte for byte, and found no difference");

  library.write("changed/Relief.mp4", film.map((byte, i) => (i === 9_000_000 ? byte ^ 1 : byte)));
  library.write("changed/Letters/1911 to Ada.txt", letter.replace("Ada", "Eve"));
  library.write("changed/extra", "");
  rmSync(library.at("changed/Lens.png"));
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("changed"));
  await r.sees("The files do not match.", "4 differences", "Relief.mp4 differs", "Letters/1911 to Ada.txt differs", "Lens.png is missing", "extra is not in the receipt");

  const forged = readFileSync(library.at("papers.receipt"));
  forged[forged.length - 9] ^= 1;
  await r.page.getByLabel("The receipt").setInputFiles({ name: "forged", mimeType: "application/octet-stream", buffer: forged });
  await r.sees("This receipt proves nothing.");
  assert.equal(r.gateway.sentBytes, 0);
});

test("a folder in which a link has been replaced does not match its receipt", async () => {
  library.write("kit/bin/setup", "echo hello\n");
  symlinkSync("bin/setup", library.at("kit/install.sh"));
  library.run("add", "kit", "kit", "--receipt", "kit.receipt");
  rmSync(library.at("kit/install.sh"));
  library.write("kit/install.sh", "echo something else\n");
  assert.throws(() => library.run("verify", "kit.receipt", "kit"), /differs/);

  const page = await browser.newPage();
  await page.goto(`${library.gateway}/read/#/receipt`);
  await page.getByLabel("The receipt").setInputFiles(library.at("kit.receipt"));
  await page.getByLabel("A folder on this device").setInputFiles(library.at("kit"));
  const verdict = page.locator(".step [role=status] > p").first();
  await verdict.waitFor();
  assert.match(await verdict.innerText(), /can compare only a part/);
  await page.getByText("1 file could not be compared. It is “install.sh”").waitFor();
});

test("a name with a backslash does not stand in for a file, and a match says what it cannot see", async () => {
  library.write("tools/bin/setup", "good\n");
  library.write("tools/odd\\folder/odd\\name", "odd\n");
  library.run("add", "tools", "tools", "--receipt", "tools.receipt");
  const verdictOn = async (name: string, change: () => void) => {
    cpSync(library.at("tools"), library.at(name), { recursive: true });
    change();
    const page = await browser.newPage();
    await page.goto(`${library.gateway}/read/#/receipt`);
    await page.getByLabel("The receipt").setInputFiles(library.at("tools.receipt"));
    await page.getByLabel("A folder on this device").setInputFiles(library.at(name));
    await page.locator(".step [role=status] > p").first().waitFor();
    return page.locator(".step").last().innerText().finally(() => page.close());
  };
  assert.match(await verdictOn("untouched", () => {}), /only a part.*1 folder name could not be compared.*would not show a link that has been added.*not UTF-8/s);
  assert.match(await verdictOn("twin", () => library.write("twin/bin\\setup", "good\n")), /do not match/);
  assert.match(await verdictOn("twin-folder", () => library.write("twin-folder/odd/folder/odd\\name", "odd\n")), /do not match/);
  assert.match(await verdictOn("moved", () => (rmSync(library.at("moved/bin/setup")), library.write("moved/bin\\setup", "good\n"))), /do not match/);
});

test("a file whose name is not UTF-8 is neither a match nor a difference", async () => {
  library.write("latin/plain", "plain\n");
  writeFileSync(Buffer.concat([Buffer.from(library.at("latin/caf")), Buffer.of(0xe9)]), "old\n");
  library.run("add", "latin", "latin", "--receipt", "latin.receipt");
  const page = await browser.newPage();
  await page.goto(`${library.gateway}/read/#/receipt`);
  await page.getByLabel("The receipt").setInputFiles(library.at("latin.receipt"));
  await page.getByLabel("A folder on this device").setInputFiles(library.at("latin"));
  const verdict = page.locator(".step [role=status] > p").first();
  await verdict.waitFor();
  assert.match(await verdict.innerText(), /can compare only a part.*compared 1 file /);
  await page.getByText("1 file could not be compared").waitFor();
});

test("a copy reads a folder of 753a175, and no other network's", async (t) => {
  const r = await reader(t);
  const unzip = (name: string) => execFileSync("unzip", ["-p", "../archive/testdata/753a175.zip", name], { maxBuffer: 1 << 24 });
  library.write("old.json", unzip("genesis.json"));
  r.keepsACopy("--genesis", "old.json");
  await r.go(papers);
  await r.sees("This gateway serves another network");
  assert.equal(await r.page.locator(".alarm, pre, table, .seal").count(), 0);
  r.gateway.conduct = async (path) => ok(unzip(path.endsWith("proof") ? "proof" : path.includes("/chunks/") ? `blocks/.lanternpost/chunk/${path.slice(-64)}` : "blocks/old"));
  await r.go(`#/${hex(verifyProof(parseGenesis(`${unzip("genesis.json")}`), unzip("proof"), 0n).collection)}/old`);
  await r.page.locator("a.entry.dir").first().click();
  await r.page.locator(".trail a", { hasText: "old" }).click();
  await r.page.getByLabel("Filter by name").fill("e");
  await r.sees("here and in the folders below");
  await r.page.getByLabel("Filter by name").fill("");
  await r.page.locator("a.entry.file").first().click();
  await r.downloads();
  await r.sees("Every byte checked.");

  // Without its stamp that proof is unanchored, once its charter has expired. A proof with no stamp ends with a zero in its place.
  const [stamped, old, honest] = [unzip("proof"), parseGenesis(`${unzip("genesis.json")}`), r.gateway.conduct];
  const unstamped = [...stamped.keys()].map((end) => Buffer.concat([stamped.subarray(0, end), Buffer.of(0)])).find((cut) => {
    try {
      return verifyProof(old, cut, 0n);
    } catch {
      return false;
    }
  })!;
  r.gateway.conduct = async (path, real) => (path.endsWith("proof") ? ok(unstamped) : honest(path, real));
  await r.page.clock.setFixedTime(Date.now() + 365 * 86_400_000);
  await r.page.reload();
  await r.sees("The proof is unanchored.", "0123456789abcde");
});

test("an old copy learns of new stewards, but only from those whom it knows", async (t) => {
  const forger = new Forger(1);
  let genesis, proof, proven;
  for (;;) {
    forger.genesis(0);
    [proof, genesis] = [forger.proof(0, utf8("From the future.")), JSON.parse(forger.genesisFile())];
    proven = verifyProof(parseGenesis(JSON.stringify(genesis)), proof, 0n);
    if (proven.revision.term > 100n) break;
  }
  library.write("founding.json", JSON.stringify({ ...genesis, successions: [] }));
  const r = await reader(t);
  r.keepsACopy("--genesis", "founding.json");
  const offering = (file: string): Conduct => async (path) => ok(path === "/genesis.json" ? file : path.endsWith("proof") ? proof : "From the future.");
  r.gateway.conduct = offering(readFileSync(library.genesis, "utf8"));
  await r.go(`#/${hex(proven.collection)}/atlas`);
  await r.isWarned("not a later form");
  r.gateway.conduct = offering(JSON.stringify(genesis));
  await r.page.reload();
  await r.sees("From the future.");
});

test("the keyboard alone reaches a file, its download and its revisions", async (t) => {
  const r = await reader(t);
  const tabTo = async (text: string) => {
    for (let presses = 0; presses < 40; presses++) {
      await r.page.keyboard.press("Tab");
      const [name, outline] = await r.page.evaluate(() => ((e) => [(e.closest("label") ?? e).textContent!, getComputedStyle(e).outlineStyle])(document.activeElement!));
      if (name.startsWith(text)) return assert.notEqual(outline, "none");
    }
    assert.fail(`the keyboard does not reach "${text}"`);
  };
  const enter = async (text: string) => {
    await r.sees(text);
    await tabTo(text);
    await r.page.keyboard.press("Enter");
  };
  await r.page.goto(r.gateway.url);
  for (const text of ["The reading room", "Collection " + library.collection.slice(0, 8), "The Skerry Point", "Logbook"]) await enter(text);
  await r.sees(/^2,500 items$/);
  assert.equal(await r.page.evaluate(() => document.activeElement!.outerHTML), await r.page.locator("h1").evaluate((h1) => h1.outerHTML));
  await tabTo("Filter by name");
  await r.page.keyboard.type("1234");
  await enter("day 1234.txt");
  await Promise.all([r.page.waitForEvent("download"), enter("Download (")]);
  await enter("All revisions");
  await enter(`Revision ${library.first}`);
  await r.sees("This is an earlier revision", "Wind 10.");
});

const texts = `#/${library.collection}/texts`;
const latin1 = (text: string) => Buffer.from(text, "latin1");
library.write("texts/russian.txt", latin1("\xcf\xf0\xe8\xe2\xe5\xf2"));
library.write("texts/declared.html", latin1("<meta charset=windows-1251>\xcf\xf0\xe8\xe2\xe5\xf2"));
library.write("texts/ending.txt", latin1("caf\xe9"));
for (const name of ["Zebra", "Émile", "page 10", "Page 2", "apple"]) library.write(`texts/sorted/${name}`, "Grüße");
library.run("add", "texts", "texts");
library.write("pages/comment.html", latin1("<!-- <meta charset=koi8-r> --><meta charset=windows-1251>\xcf\xf0\xe8\xe2\xe5\xf2"));
library.write("pages/converted.html", "<meta charset=UTF-16><p>Grüße!");
library.run("add", "pages", "pages");

test("a preview passes over a declaration that a browser would", async (t) => {
  const r = await reader(t);
  for (const [name, text] of [["comment.html", "Привет"], ["converted.html", "Grüße"]]) {
    await r.go(`#/${library.collection}/pages/${name}`);
    await r.sees(text);
  }
});

test("a preview says when it has guessed the encoding", async (t) => {
  const r = await reader(t);
  await r.go(`${texts}/russian.txt`);
  await r.sees("The encoding is a guess.");
  await r.page.getByLabel("Read it as").selectOption("windows-1251");
  await r.sees("Привет");
  await r.go(`${texts}/ending.txt`);
  await r.sees("café", "The encoding is a guess.");
  for (const [name, text] of [["declared.html", "Привет"], ["sorted/apple", "Grüße"]]) {
    await r.go(`${texts}/${name}`);
    await r.sees(text);
    assert.equal(await r.page.getByText("is a guess").count(), 0);
  }
  await r.page.goto(`${library.gateway}/files/${library.collection}/texts/declared.html`);
  await r.sees("Привет");
});

test("names are sorted as people sort them", async (t) => {
  const r = await reader(t);
  await r.go(`${texts}/sorted`);
  await r.sees("5 items");
  assert.deepEqual(await r.page.locator("a.entry").allTextContents(), ["apple", "Émile", "Page 2", "page 10", "Zebra"]);
});

test("the filter finds what is in the folders below, and Back returns to the place", async (t) => {
  const r = await reader(t);
  await r.go(papers);
  await r.page.getByLabel("Filter by name").fill("Letters/191");
  await r.sees("2 of 2,511 items, here and in the folders below");
  await r.page.getByLabel("Filter by name").fill("to ada");
  await r.sees("1 of 2,511 items, here and in the folders below");
  await r.follow("Letters/1911 to Ada.txt");
  await r.sees("My dear Ada");
  await r.page.goBack();
  await r.sees("Letters/1911 to Ada.txt");

  await r.go(`${papers}/Logbook`);
  await r.sees(/^2,500 items$/);
  await r.page.getByRole("button", { name: "Show more" }).click();
  const row = r.page.getByRole("link", { name: "day 0800.txt" });
  await row.scrollIntoViewIfNeeded();
  const scrolled = await r.page.evaluate(() => scrollY);
  const isBack = () => r.page.waitForFunction((scrolled) => scrollY === scrolled && document.activeElement!.textContent === "day 0800.txt", scrolled);
  await row.click();
  await r.sees("Wind 8.");
  assert.equal(await r.page.evaluate(() => scrollY), 0);
  await r.page.goBack();
  await isBack();
  await r.page.reload();
  await isBack();
});

test("a download goes on when its page is left, and never ends without a word", async (t) => {
  const r = await reader(t);
  r.keepsACopy();
  const leaveADownload = async () => {
    r.gateway.conduct = honestly;
    await r.go(`${papers}/Relief.mp4`);
    await r.sees("Fetch and check");
    let release!: (conduct: Conduct) => void;
    const released = new Promise<Conduct>((resolve) => (release = resolve));
    r.gateway.conduct = async (path, honest) => (await released)(path, async (path) => ((reply) => ({ ...reply, headers: {} }))(await honest(path))); // without headers, nothing is cached
    await r.page.getByRole("button", { name: /^Download \(/ }).click();
    await r.follow("Collections");
    await r.sees("Still fetching and checking Relief.mp4");
    return release;
  };
  const release = await leaveADownload();
  const [question] = await Promise.all([r.page.waitForEvent("dialog"), r.page.close({ runBeforeUnload: true })]);
  await question.dismiss();
  if (process.env.SHOTS) await r.page.screenshot({ path: `${process.env.SHOTS}/download.png` });
  const [download] = await Promise.all([r.page.waitForEvent("download"), release(honestly)]);
  assert(readFileSync(await download.path()).equals(film));

  r.page.on("download", () => assert.fail("it was downloaded"));
  (await leaveADownload())(changing(/chunks/, flipByte));
  await r.sees("Relief.mp4 was not downloaded.", "do not have the hash");
  await leaveADownload();
  await r.page.getByRole("button", { name: "Cancel" }).click();
  assert.equal(await r.page.locator(".downloads > *").count(), 0);
});

const never = () => new Promise<Reply>(() => {});

test("a gateway that hangs is given up on", async (t) => {
  const r = await reader(t);
  await r.page.clock.install();
  r.gateway.conduct = (path, honest) => (path.startsWith("/v1/") ? never() : honest(path));
  await r.go(toAda);
  await r.page.clock.runFor(6000);
  await r.sees("slow to answer");
  await r.page.clock.runFor(30_000);
  await r.sees("The gateway does not answer");
  r.gateway.conduct = honestly;
  await r.page.getByRole("button", { name: "Try again" }).click();
  await r.sees("My dear Ada");
});

test("a cited link tells a new reader whether there is a newer revision", async (t) => {
  const r = await reader(t);
  await r.go(`${toAda}?revision=${library.first}`);
  await r.sees("A first draft.", `There is a newer one, ${library.second}`);
  await r.go(`${toAda}?revision=${library.second}`);
  await r.sees("it is still the newest");
  r.gateway.conduct = (path, honest) => (path.endsWith("?proof") ? Promise.reject() : honest(path));
  await r.go(`${toAda}?revision=${library.second}`);
  await r.sees("My dear Ada", "could not find out whether there is a newer one");
});

test("a file's page offers its link before the preview, and a receipt that covers the file", async (t) => {
  const r = await reader(t, { permissions: ["clipboard-read", "clipboard-write"], ...screens.phone });
  await r.go(toAda);
  await r.sees("My dear Ada");
  const copy = r.page.getByRole("button", { name: "Copy the link" });
  assert((await copy.boundingBox())!.y < (await r.page.locator("pre").boundingBox())!.y);
  await copy.click();
  await r.sees("Copied.");
  assert((await r.page.evaluate(() => navigator.clipboard.readText())).startsWith(`${r.address}${toAda}?revision=${library.second}&manifest=`));
  const [receipt] = await Promise.all([r.page.waitForEvent("download"), r.page.getByRole("button", { name: "Download the folder’s receipt" }).click()]);
  assert.equal(library.run("verify", await receipt.path(), "papers").revision, library.second);
});

test("a copy lists its maker's collection, and a receipt of plain files is compared in full", async (t) => {
  const r = await reader(t);
  r.keepsACopy();
  await r.go("");
  await r.follow("Collection " + library.collection.slice(0, 8));
  await r.sees("Minutes of the Harbour Trust");
  library.run("receipt", "texts", "-o", "texts.receipt");
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("texts.receipt"));
  await r.page.getByLabel("A folder on this device").setInputFiles(library.at("texts"));
  await r.sees("Every file in the receipt is there", "compared 8 files", "would not show a link that has been added");
});

test("the dashboard says when it is not current, and a selection holds back no new verdict", async (t) => {
  const r = await reader(t);
  let verdict = "ok";
  const judging: Conduct = changing(/^\/$/, (reply) => (reply.body = Buffer.from(`${reply.body}`.replace(/(<main>\s*<div class="verdict[^>]*>).*?<\/div>/s, `$1<h1>The network is ${verdict}</h1></div>`))));
  const heading = (name: string) => r.page.getByRole("heading", { name });
  const passes = async (name: string) => {
    for (let seconds = 0; !(await heading(name).isVisible()); seconds++) {
      assert(seconds < 60, `the page never says "${name}"`);
      await r.page.clock.runFor(1000);
      await r.page.waitForTimeout(100);
    }
    assert.equal(await r.page.locator("h1:visible").count(), 1);
  };
  r.gateway.conduct = judging;
  await r.page.clock.install();
  await r.page.goto(r.gateway.url);
  await r.page.locator("main footer").selectText();
  await passes("This page is not current");
  verdict = "damaged";
  await passes("The network is damaged");
  r.gateway.conduct = never;
  await passes("This page is not current");
  await r.page.clock.runFor(5000);
  await r.sees("Its daemon does not answer.");
  if (process.env.SHOTS) await r.page.screenshot({ path: `${process.env.SHOTS}/not-current.png` });
  r.gateway.conduct = judging;
  await passes("The network is damaged");
});

test("a block's page, which is never renewed, says that it is not current after a while", async (t) => {
  const r = await reader(t);
  await r.page.clock.install();
  await r.page.goto(`${r.gateway.url}/block?collection=${library.collection}&name=texts`);
  await r.page.clock.runFor(5000);
  assert.match(await r.page.locator("h1:visible").innerText(), /held by 7 of/);
  await r.page.clock.runFor(60_000);
  assert.equal(await r.page.locator("h1:visible").innerText(), "This page is not current");
  await r.sees("Reload it to ask again.");
});

const screens: Record<string, BrowserContextOptions> = {
  desk: {},
  "desk-dark": { colorScheme: "dark" },
  phone: { viewport: { width: 320, height: 640 }, isMobile: true, deviceScaleFactor: 2 },
  "phone-dark": { viewport: { width: 390, height: 800 }, isMobile: true, deviceScaleFactor: 2, colorScheme: "dark" },
};
for (const [screen, options] of Object.entries(screens)) {
  test(`every kind of page fits the screen and passes axe's rules of accessibility: ${screen}`, async (t) => {
    const r = await reader(t, options);
    const fits = async (name: string) => {
      // SHOTS keeps a picture of each page in the folder that it names. The gain was not measured. It is off because no check looks
      // at them. Set it to see a change of layout. No journal entry covers it.
      if (process.env.SHOTS) await r.page.screenshot({ path: `${process.env.SHOTS}/${screen}-${name}.png`, fullPage: true, caret: "initial" });
      assert(await r.page.evaluate((width) => document.documentElement.scrollWidth <= width, r.page.viewportSize()!.width), `${name} is too wide`);
    };
    const inspect = async (name: string) => {
      await fits(name);
      await r.page.evaluate(axe.source);
      const { violations } = await r.page.evaluate<axe.AxeResults>("axe.run({ preload: false })");
      assert.deepEqual(violations.map((v) => `${name}: ${v.id}: ${v.nodes[0].html}`), []);
    };
    await r.page.goto(r.gateway.url);
    await fits("front");
    for (const [name, place, text] of [
      ["home", "", "A copy of your own"], ["collection", `#/${library.collection}`, "2,50"], ["folder", papers, "Relief.mp4"], ["names", `${papers}/Letters`, "Émile"],
      ["text", toAda, "My dear Ada"], ["image", `${papers}/Lens.png`, "Every byte checked"], ["film", `${papers}/Relief.mp4`, "Checked as it plays"], ["history", `${papers}?history`, "As received"],
      ["guess", `${texts}/russian.txt`, "is a guess"], ["cited", `${toAda}?revision=${library.first}`, "There is a newer one"],
    ]) {
      await r.go(place);
      await r.sees(text);
      if (name === "film") await r.page.waitForFunction(() => document.querySelector("video")!.readyState > 1);
      await inspect(name);
    }
    assert.equal(await r.page.evaluate(() => parseInt(getComputedStyle(document.body).backgroundColor.slice(4)) < 128), options.colorScheme === "dark");
    await r.go("#/receipt");
    await r.page.getByLabel("The receipt").setInputFiles(library.at("papers.receipt"));
    await r.sees("The receipt is valid.");
    await r.page.getByLabel("A folder on this device").setInputFiles(library.at("papers/Letters"));
    await r.sees("The files do not match.");
    await inspect("receipt");
    r.gateway.conduct = showingFirst;
    await r.go(toAda);
    await r.isWarned("showing the past");
    await inspect("warning");
    await doubtful(r);
    await inspect("doubts");
  });
}

test("the advice on an undated receipt leads to a dated one of the same revision", async (t) => {
  const name = "-Anna's drafts";
  library.write("drafts/page", "first");
  const add = (...flags: string[]) => JSON.parse(execFileSync(library.at("lanternpost"), ["add", "--json", "--home", library.home, ...flags, "--", library.at("drafts"), name], { encoding: "utf8", stdio: "pipe" }));
  const first = add("--receipt", library.at("drafts.receipt")).revision;
  cpSync(library.at("drafts"), library.at("drafts as saved"), { recursive: true, preserveTimestamps: true });
  library.write("drafts/page", "second");
  add();
  const r = await reader(t);
  await r.go("#/receipt");
  await r.page.getByLabel("The receipt").setInputFiles(library.at("drafts.receipt"));
  await r.sees("The proof is not yet dated.");
  const command = await r.page.locator("code", { hasText: "--revision" }).innerText();
  execFileSync("sh", ["-c", `./${command}`], { cwd: library.at(), env: { ...process.env, LANTERNPOST_HOME: library.home }, stdio: "pipe" });
  assert.equal(library.run("verify", "new.receipt", "drafts as saved").revision, first);
  await r.follow("this revision’s page");
  await r.sees(`Revision ${first}`, "This is an earlier revision.");
});

test("a page that was opened before the stamp hands out a dated receipt after it", async (t) => {
  const r = await reader(t);
  const unstamped = new Reader(readFileSync(library.at("papers.receipt")).subarray(4)).string(14336);
  r.gateway.conduct = changing(/papers\?proof$/, (reply) => (reply.body = Buffer.from(unstamped)));
  await r.go(papers);
  await r.sees("The proof is not yet dated.");
  r.gateway.conduct = honestly;
  const [download] = await Promise.all([r.page.waitForEvent("download"), r.page.getByRole("button", { name: "Download the folder’s receipt" }).click()]);
  assert.equal(library.run("verify", await download.path()).verdict, "anchored");
});

test("a new copy reads through the gateway that it was made with, even if that was given as a room's address", async (t) => {
  const r = await reader(t);
  r.keepsACopy();
  await r.go("");
  await r.page.getByLabel("The gateway to read through").fill("http://127.0.0.1:9");
  await r.page.getByRole("button", { name: "Use it" }).click();
  await r.go(toAda);
  await r.sees("The gateway does not answer");
  r.keepsACopy("--gateway", `${library.gateway}/read/`);
  await r.go(toAda);
  await r.sees("My dear Ada");
});

test("the filter finds names as people type them, and a long name leaves a phone's listing readable", async (t) => {
  for (const name of ["Lettre à Zoë", "Anna’s", "Łódź", "Straße 1–2", "W".repeat(200)]) library.write(`typed/${name}`, "text");
  library.run("add", "typed", "typed");
  const r = await reader(t, screens.phone);
  await r.go(`#/${library.collection}/typed`);
  for (const [typed, name] of [["lettre zoe", "Lettre à Zoë"], ["anna's", "Anna’s"], ["lodz", "Łódź"], ["strasse 1-2", "Straße 1–2"]]) {
    await r.page.getByLabel("Filter by name").fill(typed);
    await r.sees("1 of 5 items", name);
  }
  await r.page.goto(`${library.gateway}/files/${library.collection}/typed/`);
  assert((await r.page.locator("table").boundingBox())!.width <= 320, "the listing is too wide");
  await r.page.goto(library.gateway);
  const disk = (await r.page.getByRole("columnheader", { name: "Disk" }).boundingBox())!;
  const card = (await r.page.locator("section", { has: r.page.getByRole("columnheader", { name: "Disk" }) }).boundingBox())!;
  assert(disk.x + disk.width <= card.x + card.width, "the dashboard's last column is out of view");
});

test("a browser can save a folder as one file", async (t) => {
  const r = await reader(t);
  const address = `${library.gateway}/files/${library.collection}/minutes/`;
  await r.page.goto(address);
  await r.sees("?format=zip");
  const [download] = await Promise.all([r.page.waitForEvent("download"), r.page.goto(`${address}?format=zip`).catch(() => {})]);
  assert.match(download.suggestedFilename(), /^minutes-[\d.]+\.zip$/);
  assert.equal(execFileSync("unzip", ["-p", await download.path(), "*/1920.txt"], { encoding: "utf8" }), "The trustees met.\n");
});

test("a deletion is not dated by the prune that followed it", async (t) => {
  library.run("add", "minutes", "gone");
  const order = library.run("prune", "gone", "--keep-from", library.run("delete", "gone").revision).revision;
  const r = await reader(t);
  await r.page.goto(`${library.gateway}/files/${library.collection}/gone/`);
  await r.sees(`deleted before revision ${order}`);
});

test("a folder's history says that it was withdrawn, though the delete itself has been pruned, and names no revision that never was", async (t) => {
  const r = await reader(t);
  library.write("leaflets/one.txt", "Withdrawn in haste.");
  const added = library.run("add", "leaflets", "leaflets").revision;
  library.run("delete", "leaflets");
  library.run("gc");
  await r.go(`#/${library.collection}/leaflets/one.txt?revision=${added}`);
  await r.sees("Withdrawn in haste.", "It was withdrawn in");
  for (let tries = 0; library.run("log", "leaflets").length > 1; tries++) {
    assert(tries < 60, "it was never erased");
    await r.page.waitForTimeout(2000);
    await library.start("gc").catch(() => {});
  }
  await r.go(`#/${library.collection}/leaflets?history`);
  await r.sees("It had been withdrawn by then.", "only prunes all earlier ones");
});

test("while the stewards are away, a listing leads to the newest proven revision, and the room shows it with its caveat", async (t) => {
  const stewards = library.nodes.filter((node) => node.role === "steward");
  const r = await reader(t);
  await r.go(toAda);
  await r.sees("My dear Ada");
  library.run("add", "minutes", "recalled");
  library.run("delete", "recalled");
  for (const { pid } of stewards) process.kill(pid, "SIGSTOP");
  t.after(async () => {
    for (const { pid } of stewards) process.kill(pid, "SIGCONT");
    for (let tries = 0; await library.start("put", "awake", "minutes/1920.txt").then(() => false, () => true); tries++) assert(tries < 20, "writes did not come back");
  });
  for (let tries = 0; (await r.page.goto(`${library.gateway}/files/${library.collection}/skerry%2Fpapers/Letters/`))!.status() !== 503; tries++) {
    assert(tries < 60, "the listing was never refused");
    await r.page.waitForTimeout(1000);
  }
  await r.sees("the stewards are not working");
  await r.follow(`the newest proven revision, ${library.second}`);
  assert.match(await r.page.innerText("tr"), /not confirmed to be the newest/);
  await r.follow("1911 to Ada.txt");
  await r.sees("My dear Ada");
  await r.go(toAda);
  await r.sees("My dear Ada", "There may be a newer revision.");
  await r.go(`#/${library.collection}/recalled`);
  await r.sees("This was withdrawn", "There may be a newer revision.");
});

// This comes last, since it leaves the network two peers short.
test("an honest gateway is never blamed, and no reader goes back, while a writer races four tabs and peers die", async (t) => {
  const r = await reader(t);
  const save = (n: number) => {
    library.write("tides/today.txt", `Tide ${n}.`);
    return library.start("add", "tides", "tides").then(() => (saved = n), () => {});
  };
  let [saved, newestSeen, reads, writing] = [-1, 0, 0, true];
  await save(0);
  const tabs = Array.from({ length: 4 }, async (_, i) => {
    const tab = await r.context.newPage();
    while (writing) {
      const least = Math.max(saved, newestSeen);
      await tab.goto("about:blank").then(() => tab.goto(`${library.gateway}/read/#/${library.collection}/tides/today.txt${i ? "" : "?history"}`));
      await tab.locator("pre, .problem, .shelf a").first().waitFor();
      const text = await tab.innerText("main");
      assert.doesNotMatch(text, /Warning/);
      const shown = /Tide (\d+)/.exec(text);
      if (!shown || text.includes("There may be a newer revision")) continue;
      assert(+shown[1] >= least, `it showed tide ${shown[1]} after ${least}`);
      newestSeen = Math.max(newestSeen, +shown[1]);
      reads++;
    }
  });
  const peers = library.nodes.filter((node) => node.role === "peer");
  const writer = async () => {
    for (let n = 1; n <= 30 && writing; n++) {
      if (n === 10 || n === 20) process.kill(peers.pop()!.pid, "SIGKILL");
      await save(n);
      await r.page.waitForTimeout(300);
    }
  };
  await Promise.all([...tabs, writer()].map((task) => task.finally(() => (writing = false))));
  t.diagnostic(`${reads} reads, up to tide ${newestSeen}`);
  assert(newestSeen >= 20, "no reader saw what was saved after the peers had died");
});
