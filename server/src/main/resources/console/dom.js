// The parts that pages are made of. A string always becomes a text node, never markup.

import { pause } from "./api.js";

/** As the command prints it: nothing in a text may reorder it, or pass for another line. */
function escaped(text) {
  const unit = (it) => `\\u${it.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (it) =>
    it === "\n" ? "\\n" : it.split("").map(unit).join(""),
  );
}

export function h(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  fill(element, ...children);
  return element;
}

/** Children that are false or absent are left out. */
export function fill(element, ...children) {
  const present = children.flat().filter((child) => child !== false && child != null);
  element.replaceChildren(...present.map((it) => (typeof it === "string" ? escaped(it) : it)));
}

export const div = (className, ...children) => h("div", { className }, ...children);
export const mono = (text) => h("code", {}, text);
export const hint = (...text) => h("p", { className: "hint" }, ...text);

export function button(text, onclick, className = "") {
  return h("button", { type: "button", onclick, className }, text);
}

export const submit = (text) => h("button", { className: "primary" }, text);

/** @param tone "good", "warn" or "bad" */
export function notice(tone, text) {
  return h("p", { className: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" }, text);
}

const GOOD = new Set(["current", "live", "leader", "follower", "ok", "approved"]);
const BAD = new Set(["stale", "unreachable", "unstoppable", "revoked", "locked", "denied", "rule"]);

export function badge(word) {
  const tone = GOOD.has(word) ? "good" : BAD.has(word) ? "bad" : "warn";
  return h("span", { className: `badge ${tone}` }, word);
}

export function field(label, name, properties) {
  const plain = { name, spellcheck: false, autocapitalize: "none", autocomplete: "off" };
  return h("label", {}, label, h("input", { ...plain, ...properties }));
}

/** Stray spaces count only in a password. */
function valuesOf(element) {
  const trimmed = ([name, value]) => [name, name === "password" ? value : value.trim()];
  return Object.fromEntries([...new FormData(element)].map(trimmed));
}

/** For a field that needs more than spaces. */
export const NOT_BLANK = { required: true, pattern: ".*\\S.*" };

/** Hands its values to `act`, and takes no second submission until that is done. */
export function form(className, act, ...children) {
  const element = h("form", { className }, ...children);
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    try {
      await act(valuesOf(element), element);
    } finally {
      element.ariaBusy = null;
    }
  };
  return element;
}

/** Gives a page's fields what they had when it was last left, and goes on noting that. */
export function remembering(drafts, element) {
  const fields = () => [...element.querySelectorAll("input[name], select[name]")];
  const note = () => fields().forEach((it) => (drafts[it.name] = it.value.trim()));
  fields().forEach((it) => drafts[it.name] && (it.value = drafts[it.name]));
  element.addEventListener("input", note);
  element.addEventListener("reset", () => setTimeout(note));
  return element;
}

/** @param columns for each heading, a function from a row to its cell */
export function table(columns, rows) {
  const headings = Object.keys(columns).map((name) => h("th", { scope: "col" }, name));
  const cells = (row) =>
    Object.entries(columns).map(([heading, content]) => {
      const cell = h("td", {}, div("", content(row)));
      cell.dataset.heading = heading;
      return cell;
    });
  const body = rows.map((row) => h("tr", {}, cells(row)));
  return div("table", h("table", {}, h("thead", {}, h("tr", {}, headings)), h("tbody", {}, body)));
}

/**
 * Fills `place` with a table that grows by pages, and says what is missing from it.
 *
 * @param read from a cursor to a promise of `{rows, next, missing}`, where the last names regions
 */
export async function listing(place, columns, read, ifEmpty = "Nothing was found.") {
  const rows = [];
  const missing = new Set();
  let next;
  let progress;
  async function more() {
    let failure;
    let stopped = false;
    const status = div("");
    const stop = h("button", { type: "button", onclick: () => (stopped = true) }, "Stop");
    const searching = div("bar", status, stop);
    try {
      const before = rows.length;
      do {
        const page = await read(next);
        rows.push(...page.rows);
        page.missing.forEach((region) => missing.add(region));
        ({ next, progress } = page);
        if (next && progress) {
          fill(status, hint(progress));
          if (!searching.isConnected) place.append(searching);
        }
      } while (next && rows.length === before && place.isConnected && !stopped);
    } catch (problem) {
      failure = notice("bad", problem.message);
    }
    fill(
      place,
      missing.size > 0 && notice("warn", `Rows may be missing from: ${[...missing].join(", ")}.`),
      rows.length > 0 && table(columns, rows),
      rows.length === 0 && !failure && !next && missing.size === 0 && hint(ifEmpty),
      next && progress && hint(progress),
      failure,
      next && form("bar", more, h("button", {}, "Show more")),
    );
  }
  fill(place, hint("Loading…"));
  await more();
}

export function utc(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ") + "Z";
}

export function duration(ms) {
  const s = Math.max(0, Math.floor(ms / 1000));
  if (s < 120) return `${s} s`;
  const minutes = Math.floor(s / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** Runs `step` now, and again after each pause while the element is on the page. */
export async function repeat(element, pauseMs, step) {
  do {
    await step();
    await pause(pauseMs);
  } while (element.isConnected);
}

/** As `repeat`, but the first step waits too, and so do all while the tab is hidden. */
export async function follow(element, pauseMs, step) {
  for (await pause(pauseMs); element.isConnected; await pause(pauseMs)) {
    if (!document.hidden && (await step().catch(() => {})) === DONE) return;
  }
}

/** What a step gives `follow` once nothing more can change. */
export const DONE = Symbol();
