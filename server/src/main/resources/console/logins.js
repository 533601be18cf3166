// Who is on which device.

import { get } from "./api.js";
import {
  badge,
  button,
  div,
  field,
  fill,
  form,
  h,
  hint,
  listing,
  mono,
  notice,
  submit,
  utc,
} from "./dom.js";
import { askForMark } from "./marks.js";

const COLUMNS = {
  User: ({ line }) => mono(line.login_name ?? line.user),
  Device: ({ line }) => mono(line.device),
  State: (row) => badge(row.state),
  Region: (row) => row.region,
  Protocol: ({ line }) => line.protocol,
  From: ({ line }) => line.remote_address,
  Port: ({ line }) => line.port,
  Opened: (row) => row.opened_at && utc(row.opened_at),
};

function choicesFor({ token, line: { user, device } }) {
  const choices = {};
  if (token) choices[`Revoke this login to ${device}`] = { kind: "revoke", token };
  if (user && user !== "*") {
    choices[`Revoke the user ${user}`] = { kind: "revoke", principal: user };
    choices[`Lock the user ${user}`] = { kind: "lock", principal: user };
  }
  if (device) choices[`Lock the device ${device}`] = { kind: "lock", device };
  return choices;
}

async function readPage(path, query) {
  const page = await get(path, query);
  return {
    rows: [...page.logins, ...(page.unnamed ?? [])],
    missing: [...page.unanswered, ...(page.lost ?? [])],
    next: page.next,
  };
}

export function ownLogins() {
  const place = div("");
  listing(place, COLUMNS, (after) => readPage("/v1/own-logins", { after }));
  return place;
}

export function loginsPage({ may }) {
  const results = div("");
  const columns = { ...COLUMNS };
  const markButton = (row) =>
    button("Revoke or lock", () => askForMark(choicesFor(row), showAchieved));
  if (may("revoke")) columns.Action = markButton;
  let filter = {};

  function show(query, heading) {
    const place = div("");
    fill(results, heading, place);
    listing(place, columns, (after) => readPage("/v1/logins", { ...query, after }));
  }

  /** With the index, only regions that already enforce the mark answer. */
  function showAchieved(choice, { principal, device }, index) {
    show({ ...(principal || device ? { principal, device } : filter), index }, [
      notice("good", `${choice}: saved at index ${index}.`),
      hint(
        "Commands of a revoked or barred login are denied. An unstoppable shell still works, so clear it on the device. A region that is missing may not have the mark yet.",
      ),
    ]);
  }

  function search({ principal, device }) {
    filter = { principal: principal.trim(), device: device.trim() };
    const named = Boolean(filter.principal || filter.device);
    const line = { user: filter.principal, device: filter.device };
    show(filter, named && may("revoke") && div("bar", markButton({ line })));
  }

  show(filter);
  return [
    h("h1", {}, "Logins"),
    form("bar", search, field("User", "principal"), field("Device", "device"), submit("Search")),
    results,
  ];
}
