// Finding a device, and getting a name and a token for it.

import { post, serverNowMs } from "./api.js";
import { badge, button, div, duration, fill, h, hint, mono, notice, repeat } from "./dom.js";
import { hasLoggedIn } from "./logins.js";

const MOST_SHOWN = 14;

function copyable(label, text) {
  const value = mono(text);
  const copy = button(`Copy ${label}`, () =>
    navigator.clipboard.writeText(text).then(
      () => fill(copy, `Copied ${label}`),
      () => getSelection().selectAllChildren(value),
    ),
  );
  return h("div", { className: "copyable", role: "group", ariaLabel: label }, value, copy);
}

function tokenCard(device, minted, again) {
  const lifeMs = Date.parse(minted.expires_at) - serverNowMs();
  const endMs = Date.now() + lifeMs;
  const bar = h("progress", { max: Math.max(1, lifeMs), ariaLabel: "Time left" });
  const left = hint();
  const href = `ssh://${encodeURIComponent(minted.user)}@${encodeURIComponent(device)}`;
  const card = div(
    "card",
    h("h2", {}, device),
    minted.stand_in && notice("warn", `${minted.stand_in} stands in for the device's region.`),
    div(
      "stack",
      copyable("name", minted.user),
      copyable("token", minted.token),
      h("a", { href }, "Open in your SSH client"),
    ),
    bar,
    left,
  );
  const end = (why) => fill(card, h("h2", {}, device), hint(why), button("Get another", again));
  // Each look asks every region, so it is taken only when the user comes back from the device.
  const endIfUsed = async () =>
    bar.isConnected &&
    (await hasLoggedIn(minted.id).catch(() => false)) &&
    end("The token has been used.");
  const endIfNoRole = ({ detail: devices }) =>
    devices.has(device) || end("You no longer have a role on this device.");
  const signal = AbortSignal.timeout(Math.max(0, lifeMs));
  addEventListener("focus", endIfUsed, { signal });
  addEventListener("devices", endIfNoRole, { signal });
  repeat(bar, 250, () => {
    const leftMs = endMs - Date.now();
    bar.value = leftMs;
    fill(left, `The token is the password. It works once, within ${duration(leftMs)}.`);
    if (leftMs <= 0) end("The token has expired.");
  });
  return card;
}

/** Each request has an element of its own, so a late reply never replaces a newer one. */
async function mint(place, device, standIn = false) {
  const answer = div("", div("card", hint(`Asking for a token for ${device}…`)));
  fill(place, answer);
  try {
    const minted = await post("/v1/tokens", standIn ? { device, stand_in: true } : { device });
    fill(
      answer,
      tokenCard(device, minted, () => mint(place, device)),
    );
  } catch (problem) {
    const offer = problem.device_region &&
      !standIn && [
        hint(`Try the console of a server in ${problem.device_region} first. If none answers:`),
        button("Ask this region to stand in", () => mint(place, device, true)),
      ];
    fill(answer, div("card", h("h2", {}, device), notice("bad", problem.message), offer));
  }
  answer.scrollIntoView({ block: "nearest" });
}

export function connectPage({ devices, onPage }) {
  const input = h("input", {
    role: "combobox",
    ariaLabel: "Find a device",
    ariaExpanded: "true",
    placeholder: "Find a device by any parts of its name",
    spellcheck: false,
    autocapitalize: "none",
    autocomplete: "off",
  });
  input.setAttribute("aria-controls", "matches");
  const count = hint("Loading your devices…");
  const list = h("ul", {
    id: "matches",
    className: "matches",
    role: "listbox",
    ariaLabel: "Devices",
  });
  const token = div(
    "token",
    hint(
      "Choose with ↑ and ↓, and press Enter for a token. Tab then leads to the copy buttons, and / back to the search.",
    ),
  );
  let loaded = false;
  let shown = [];
  let chosen = 0;

  function choose(index) {
    chosen = Math.max(0, Math.min(index, shown.length - 1));
    [...list.children].forEach((option, i) => (option.ariaSelected = String(i === chosen)));
    input.setAttribute("aria-activedescendant", `match-${chosen}`);
  }

  function option(device, index) {
    const onclick = () => {
      choose(index);
      mint(token, device.name);
    };
    return h(
      "li",
      { id: `match-${index}`, role: "option", onclick },
      h("span", {}, mono(device.name), " ", device.status?.locked && badge("locked")),
      h("span", {}, device.roles.join(", ")),
    );
  }

  function search() {
    if (!loaded) return;
    const { best, total } = devices.find(input.value, MOST_SHOWN);
    shown = best;
    fill(list, shown.map(option));
    fill(
      count,
      `${total.toLocaleString("en")} of ${devices.count.toLocaleString("en")} devices`,
      total > shown.length && `. The first ${shown.length} are listed.`,
      total === 0 && ". Enter asks for the name as you typed it.",
    );
    choose(0);
  }

  input.oninput = search;
  input.onkeydown = (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const device = shown[chosen]?.name ?? input.value.trim();
    if (step) {
      event.preventDefault();
      choose(chosen + step);
      list.children[chosen]?.scrollIntoView({ block: "nearest" });
    } else if (event.key === "Enter" && !event.repeat && device) {
      mint(token, device);
    }
  };

  async function load(event) {
    try {
      await devices.load();
      loaded = true;
      const before = shown[chosen]?.name;
      search();
      choose(shown.findIndex((it) => it.name === before));
      if (event) dispatchEvent(new CustomEvent("devices", { detail: devices }));
    } catch (problem) {
      fill(count, `${problem.message} You can still type a whole name and press Enter.`);
    }
  }

  addEventListener("grants", load, { signal: onPage });
  load();
  return div("connect", div("search", input, count), token, list);
}
