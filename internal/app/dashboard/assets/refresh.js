setInterval(async () => {
	const old = document.querySelector("main");
	if (document.hidden || !getSelection().isCollapsed) return;
	try {
		const html = await (await fetch(location.href)).text();
		old.replaceChildren(...new DOMParser().parseFromString(html, "text/html").querySelector("main").childNodes);
		old.classList.remove("stale");
	} catch {
		old.classList.add("stale");
	}
}, document.currentScript.dataset.every);
