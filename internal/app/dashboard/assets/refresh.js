// This renews the page, and says so whenever what is shown is older than it should be.
const every = +document.currentScript.dataset.every; // zero for a page that costs too much to renew
const unrenewedLasts = 60_000;
const late = +document.currentScript.dataset.late; // how long after it is due a renewal may come
let shownAt = Date.now(), askedAt = shownAt, asking = false, failed = false;

const verdictOf = (main) => main.querySelector(".verdict").textContent;
const selectedIn = (main) => !getSelection().isCollapsed && getSelection().getRangeAt(0).intersectsNode(main);

async function renew(main) {
	[asking, askedAt] = [true, Date.now()];
	try {
		const reply = await fetch(location.href, { signal: AbortSignal.timeout(3 * late) });
		const next = new DOMParser().parseFromString(await reply.text(), "text/html").querySelector("main");
		// A reader who is copying some text may keep it, unless the verdict has changed.
		if (verdictOf(next) !== verdictOf(main) || !selectedIn(main)) {
			main.replaceChildren(...next.childNodes);
			shownAt = Date.now();
		}
		failed = false;
	} catch {
		failed = true;
	}
	asking = false;
	tell(main);
}

function tell(main) {
	const notice = document.querySelector("#stale"), now = Date.now();
	notice.hidden = !failed && now - shownAt <= (every ? every + late : unrenewedLasts);
	const why = !every ? "Reload it to ask again." : failed || (asking && now - askedAt > late) ? "Its daemon does not answer." : selectedIn(main) ? "It holds still while text is selected." : "It is being renewed.";
	const text = `${why} Below is how things stood on ${new Date(shownAt).toLocaleString()}.`;
	if (notice.lastChild.textContent !== text) notice.lastChild.textContent = text;
}

function tick() {
	const main = document.querySelector("main");
	if (every && !asking && !document.hidden && Date.now() - askedAt >= every) renew(main);
	tell(main);
}

addEventListener("DOMContentLoaded", () => {
	setInterval(tick, 500);
	document.addEventListener("visibilitychange", tick);
});
