// All that the pages cannot do as plain HTML: uploads with progress, live parts, and local times.
// Whatever a user or a file chose goes into the page as text. Markup comes only from the site's own templates.

const REFRESH_MS = 2000;

// A browser opens six connections to a host, and the pages need some of them.
const PARALLEL_UPLOADS = 3;

// Each request waits for a round trip between sites, so small files travel together.
const SMALL_BYTES = 128 << 10;
const BATCH_FILES = 256;
const BATCH_BYTES = 2 << 20;
const FILES_UNDER_WAY = 3 * BATCH_FILES;

const CONFLICT = 409;
// A larger file is not sent a second time.
const RESENT_BYTES = 8_000_000;

const SILENT = "Not saved, since keel web does not answer. Once it runs again, open its address and try again.";
const BROKEN = "The connection broke. The file's history shows whether it was saved.";
const NO_RECEIPT = "Something else answered in the site's place. The file's history shows whether it was saved.";

const parse = (html) => new DOMParser().parseFromString(html, "text/html");
const failureIn = (html) => parse(html).getElementById("failure")?.textContent ?? "keel web gave no reason";

// --- Times ---

const dateFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const clockFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });

function showLocalTimes(root) {
  for (const time of root.querySelectorAll("time")) {
    const format = time.closest("[data-clock]") ? clockFormat : dateFormat;
    time.textContent = format.format(new Date(time.dateTime));
    time.title = time.dateTime;
  }
}

// --- Live parts ---

// Fetches this page again, and swaps in the live parts that have changed. The keyboard's focus stays on its link.
async function refresh() {
  // Without this, a link answers as it does to curl.
  const headers = { Accept: "text/html" };
  const response = await fetch(location.href, { headers, signal: AbortSignal.timeout(10_000) });
  if (!response.ok) throw new Error(response.statusText);
  const page = parse(await response.text());
  showLocalTimes(page);
  for (const part of document.querySelectorAll("[data-live]")) {
    const fresh = page.getElementById(part.id);
    if (fresh.innerHTML === part.innerHTML) continue;
    const focused = part.contains(document.activeElement) && document.activeElement.href;
    part.replaceChildren(...fresh.childNodes);
    [...part.querySelectorAll("a")].find((link) => link.href === focused)?.focus({ preventScroll: true });
  }
}

async function keepFresh(pause, warning) {
  pause.addEventListener("click", () => (pause.ariaPressed = pause.ariaPressed !== "true"));
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    if (document.hidden || pause.ariaPressed === "true") continue;
    warning.hidden = await refresh().then(
      () => true,
      () => false,
    );
  }
}

// --- Uploads ---

// The page has paths as the hex of their bytes, which HTML cannot alter, and which sorts as Keel sorts them.
const hex = (text) => Array.from(new TextEncoder().encode(text), (byte) => byte.toString(16).padStart(2, "0")).join("");

// Runs a few jobs at a time, in order.
class Lanes {
  #free;
  #waiting = [];

  constructor(count) {
    this.#free = count;
  }

  async run(job) {
    if (this.#free > 0) this.#free -= 1;
    else await new Promise((resolve) => this.#waiting.push(resolve));
    try {
      return await job();
    } finally {
      if (this.#waiting.length > 0) this.#waiting.shift()();
      else this.#free += 1;
    }
  }
}

// Gathers items until a lane is free. `send` gives a result for each item of a batch.
class Batches {
  #lanes;
  #send;
  #open;

  constructor(lanes, send) {
    this.#lanes = lanes;
    this.#send = send;
  }

  async add(item, bytes = 0) {
    const isFull = (batch) => batch.items.length === BATCH_FILES || batch.bytes + bytes > BATCH_BYTES;
    if (!this.#open || isFull(this.#open)) this.#open = this.#begin();
    const batch = this.#open;
    const place = batch.items.push(item) - 1;
    batch.bytes += bytes;
    return (await batch.results)[place];
  }

  #begin() {
    const batch = { items: [], bytes: 0 };
    batch.results = this.#lanes.run(async () => {
      // The other files of one drop come before this ends.
      await new Promise((resolve) => setTimeout(resolve));
      if (this.#open === batch) this.#open = undefined;
      return this.#send(batch.items);
    });
    return batch;
  }
}

// Resolves to the answer's JSON. `silence` is what to say if there is no answer.
async function post(address, body, silence) {
  const response = await fetch(address, { method: "POST", body }).catch((cause) => {
    throw new Error(silence, { cause });
  });
  if (!response.ok) throw new Error(failureIn(await response.text()));
  return response.json().catch((cause) => {
    throw new Error(NO_RECEIPT, { cause });
  });
}

// Resolves to a receipt for each. A file that cannot be read, or was cancelled, must not stop the others.
async function putMany(address, uploads) {
  const contents = await Promise.all(uploads.map(({ file }) => file.arrayBuffer().catch(() => undefined)));
  const sent = uploads.map((upload, place) => ({ upload, content: contents[place] }));
  const going = sent.filter(({ upload, content }) => content && !upload.signal.aborted);
  for (const { upload } of going) showAsSent(upload.row);
  const list = going.map(({ upload, content }) => ({ name: upload.path, latest: upload.latest, size: content.byteLength }));
  const body = new Blob([`${JSON.stringify(list)}\n`, ...going.map(({ content }) => content)]);
  const receipts = await post(address, body, BROKEN);
  return sent.map((it) => receipts[going.indexOf(it)] ?? { words: it.content ? "Cancelled." : "It cannot be read." });
}

// All the bytes have left, so the save can no longer be called back.
function showAsSent(row) {
  row.querySelector("button").disabled = true;
  row.querySelector(".state").textContent = "Waiting for signatures";
}

class Uploads {
  #panel;
  #lanes = new Lanes(PARALLEL_UPLOADS);
  #lookups = new Batches(new Lanes(2), (asked) => post(this.#panel.dataset.latest, JSON.stringify(asked), SILENT));
  #small = new Batches(this.#lanes, (uploads) => putMany(this.#panel.dataset.files, uploads));
  // By path, the last version that this page saved.
  #saved = new Map();
  #waiting = [];
  #running = 0;
  #counts = { total: 0, saved: 0, unsaved: 0 };

  constructor(panel) {
    this.#panel = panel;
    addEventListener("beforeunload", (event) => this.#running > 0 && event.preventDefault());
  }

  // Each entry is a file, and its path below the folder that is shown.
  add(entries) {
    const rows = [...document.querySelectorAll("tr[data-version]")].map(({ dataset }) => [dataset.path, dataset.version]);
    const batch = { answers: new Map(), shown: new Map(rows) };
    for (const { file, path } of entries) {
      const row = document.getElementById("upload-row").content.firstElementChild.cloneNode(true);
      const cancel = new AbortController();
      row.querySelector("bdi").textContent = path;
      row.querySelector("button").addEventListener("click", () => cancel.abort());
      this.#panel.querySelector("ul").append(row);
      this.#waiting.push({ file, path, row, batch, signal: cancel.signal });
      this.#counts.total += 1;
    }
    this.#panel.hidden = this.#counts.total === 0;
    this.#summarise();
    while (this.#running < FILES_UNDER_WAY && this.#waiting.length > 0) this.#work();
  }

  async #work() {
    this.#running += 1;
    for (let upload; (upload = this.#waiting.shift());) {
      const [outcome, words] = await this.#save(upload).then(
        (receipt) => ["saved", receipt],
        (error) => ["unsaved", error.name === "AbortError" ? "Cancelled." : error.message],
      );
      upload.row.className = outcome;
      if (outcome === "unsaved") this.#panel.querySelector("ul").prepend(upload.row);
      upload.row.querySelector(".state").textContent = words;
      this.#counts[outcome] += 1;
      this.#summarise();
    }
    this.#running -= 1;
    if (this.#running === 0) refresh().catch(() => {});
  }

  async #save(upload, isRetry = false) {
    // Whoever may only add can ask nothing, and replaces nothing.
    if (!this.#panel.dataset.latest) {
      const { status, words } = await this.#send(upload);
      if (status !== 200) throw new Error(words);
      return words;
    }
    const path = this.#panel.dataset.folder + hex(upload.path);
    // The page has a moment for each ring, which begins with that ring's first path.
    const moment = this.#panel.dataset.shown.split(",").findLast((part) => part.split(".")[0] <= path);
    const { latest, live, author, newer } = await this.#lookups.add({ name: upload.path, shown: moment });
    upload.signal.throwIfAborted();
    if (live && upload.path.endsWith("/")) return "The folder exists.";
    const shown = upload.batch.shown.get(path);
    if (latest !== this.#saved.get(path) && (shown ? latest !== shown : newer)) {
      const change = live ? "saved" : "deleted";
      throw new Error(`Skipped, since it was ${change} after this page was shown. Reload, look at it, and upload it again.`);
    }
    if (live) {
      // An answer covers one person's files in this batch. Those that are newer than the page get their own.
      const { answers } = upload.batch;
      const whose = `${author} ${newer}`;
      if (!answers.has(whose)) answers.set(whose, this.#ask(upload.path, latest, newer));
      if (!(await answers.get(whose))) throw new Error("Skipped, since it exists.");
    }
    const { status, words, version } = await this.#send(upload, latest);
    // The nearest server had not heard of someone's new file. Now it has.
    if (status === CONFLICT && latest === "0" && !isRetry && upload.file.size <= RESENT_BYTES)
      return this.#save(upload, true);
    if (!version) throw new Error(words);
    this.#saved.set(path, version);
    return words;
  }

  #send(upload, latest) {
    if (upload.file.size <= SMALL_BYTES) return this.#small.add({ ...upload, latest }, upload.file.size);
    const address = `${this.#panel.dataset.content}${encodeURIComponent(upload.path)}`;
    return this.#lanes.run(() => put(latest ? `${address}&latest=${latest}` : address, upload));
  }

  async #ask(path, version, newer) {
    const response = await fetch(`${this.#panel.dataset.author}${encodeURIComponent(path)}&version=${version}`);
    if (!response.ok) throw new Error(failureIn(await response.text()));
    const saved = parse(await response.text()).body;
    showLocalTimes(saved);
    const fact = `${path} exists. It was ${saved.textContent}${newer ? ", after you opened this page" : ""}.`;
    const question = `Save over it, and over any others that the same person saved${newer ? " since" : ""}?`;
    return confirm(`${fact} ${question} ${this.#panel.dataset.retention}`);
  }

  #summarise() {
    const { total, saved, unsaved } = this.#counts;
    const rest = unsaved > 0 ? ` The ${unsaved} not saved ${unsaved === 1 ? "is" : "are"} listed first.` : "";
    this.#panel.querySelector("[role=status]").textContent = `Saved ${saved} of ${total}.${rest}`;
  }
}

// Resolves to the receipt. `fetch` cannot tell how much of a body it has sent, so this uses XMLHttpRequest.
function put(address, { file, row, signal }) {
  const [bar, state] = ["progress", ".state"].map((part) => row.querySelector(part));
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = new XMLHttpRequest();
    signal.addEventListener("abort", () => request.abort());
    request.upload.onprogress = ({ loaded, total }) => {
      bar.value = total > 0 ? loaded / total : 1;
      state.textContent = `${Math.floor(100 * bar.value)}%`;
    };
    request.upload.onload = () => showAsSent(row);
    request.onload = () => {
      const { status, responseText } = request;
      try {
        resolve(status === 200 ? JSON.parse(responseText) : { status, words: failureIn(responseText) });
      } catch {
        reject(new Error(NO_RECEIPT));
      }
    };
    request.onabort = () =>
      reject(new Error("Cancelled. If it was nearly sent, its history shows whether it was saved."));
    request.onerror = () => reject(new Error(BROKEN));
    request.open("PUT", address);
    request.send(file);
  });
}

// Every file in and below an entry that was dropped on the page. An empty folder is an empty file whose path ends in
// a slash.
async function filesIn(entry) {
  if (entry.isFile) return [{ file: await new Promise(entry.file.bind(entry)), path: entry.fullPath.slice(1) }];
  const [reader, found] = [entry.createReader(), []];
  for (let children; (children = await new Promise(reader.readEntries.bind(reader))).length > 0;) {
    found.push(await Promise.all(children.map(filesIn)));
  }
  return found.length > 0 ? found.flat(2) : [{ file: new Blob(), path: `${entry.fullPath.slice(1)}/` }];
}

function acceptUploads(uploads) {
  for (const picker of document.querySelectorAll("#pick-files, #pick-folder")) {
    picker.addEventListener("change", () => {
      uploads.add([...picker.files].map((file) => ({ file, path: file.webkitRelativePath || file.name })));
      document.getElementById("picked").hidden = !picker.webkitdirectory;
      picker.value = "";
    });
  }
  const highlight = (isOn) => document.body.classList.toggle("dropping", isOn);
  const accept = (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    highlight(true);
  };
  // When the page shifts under the pointer, the last event before the drop is a `dragenter`, which must accept it too.
  addEventListener("dragenter", accept);
  addEventListener("dragover", accept);
  addEventListener("dragleave", () => highlight(false));
  addEventListener("drop", async (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    highlight(false);
    const entries = [...event.dataTransfer.items].map((item) => item.webkitGetAsEntry()).filter(Boolean);
    await Promise.all(entries.map(filesIn)).then(
      (found) => uploads.add(found.flat()),
      (error) => alert(`Nothing was uploaded, since some of it cannot be read: ${error.message}`),
    );
  });
}

// --- Start ---

addEventListener("click", ({ target }) => {
  if (target.closest("[data-back]")) history.back();
  const copier = target.closest("[data-copies]");
  if (copier) {
    const text = document.getElementById(copier.dataset.copies).textContent;
    navigator.clipboard.writeText(text).then(() => (copier.textContent = "Copied"));
  }
  const opener = target.closest("[data-opens]");
  if (opener) document.getElementById(opener.dataset.opens).click();
});

// A reload would send the form again, and make a second link. It now gets the page that has the form.
if (document.querySelector("[data-shown-once]")) history.replaceState(null, "", location.href);

// A second click would cut the first one's request off, and then meet its result.
let sentForms = new WeakSet();
addEventListener("pageshow", () => (sentForms = new WeakSet()));

addEventListener("submit", (event) => {
  const form = event.target;
  const question = form.dataset.confirm;
  if (sentForms.has(form) || (question && !confirm(question))) event.preventDefault();
  else if (form.method === "post") sentForms.add(form);
});

for (const note of document.querySelectorAll("[data-if-broken]")) {
  const image = note.previousElementSibling;
  image.decode().catch(() => ([image.hidden, note.hidden] = [true, false]));
}

// A form cannot send a file's text as an ordinary field.
for (const picker of document.querySelectorAll("[data-fills]")) {
  const field = document.getElementById(picker.dataset.fills);
  picker.addEventListener("change", async () => (field.value = (await picker.files[0]?.text()) ?? ""));
}

showLocalTimes(document);
const [panel, pause, warning] = ["uploads", "pause", "outdated"].map((id) => document.getElementById(id));
if (panel) acceptUploads(new Uploads(panel));
if (pause) keepFresh(pause, warning);
