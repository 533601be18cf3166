// Searching the audit log.

import { get, serverNowMs } from "./api.js";
import {
  badge,
  div,
  field,
  fill,
  form,
  h,
  hint,
  listing,
  mono,
  remembering,
  submit,
  utc,
} from "./dom.js";

const PERIODS_MINUTES = { "15 minutes": 15, hour: 60, day: 1440, week: 10_080, "30 days": 43_200 };

/** The id of a sign-in, a key or a token has its principal as its third part. */
function actorOf({ sign_in, key, token, user, by }) {
  const ownerOf = (id) => id?.split(":")[2];
  return ownerOf(sign_in) ?? by ?? user ?? ownerOf(key ?? token);
}

function subjectOf(record) {
  const { subject, principal, grant, role, user } = record;
  return subject ?? principal ?? (user !== actorOf(record) ? user : undefined) ?? grant ?? role;
}

const linesOf = (record) => JSON.stringify(record, null, 2).split("\n");

const COLUMNS = {
  Time: (record) => utc(record.time),
  Event: (record) => record.event,
  User: (record) => mono(actorOf(record)),
  About: (record) => subjectOf(record) && mono(subjectOf(record)),
  Device: (record) => mono(record.device),
  Outcome: (record) => record.outcome && badge(record.outcome),
  Detail: (record) =>
    h(
      "details",
      {},
      h("summary", {}, record.command ? mono(record.command) : (record.reason ?? "Record")),
      h("pre", {}, ...linesOf(record).map((line) => div("", line))),
    ),
};

export function auditPage({ drafts }) {
  const results = div("", hint("Records come from every region, oldest first."));

  function search(values) {
    const { minutes, from, to, ...filter } = values;
    // A denial's outcome is its reason, such as rule or revoked.
    if (filter.outcome === "denied") filter.outcome = "not_ok";
    const recently = minutes && !to ? new Date(serverNowMs() - minutes * 60_000) : undefined;
    const since = (from ? new Date(`${from}Z`) : recently)?.toISOString();
    const until = to ? new Date(`${to}Z`).toISOString() : undefined;
    const place = div("");
    fill(results, place);
    listing(place, COLUMNS, async (after) => {
      const page = await get("/v1/audit", { ...filter, since, until, after, limit: 200 });
      const progress = page.reached && `Searched up to ${utc(page.reached)}.`;
      return { rows: page.records, missing: page.unanswered, next: page.next, progress };
    });
  }

  const periods = Object.entries(PERIODS_MINUTES).map(([text, value]) =>
    h("option", { value }, `Last ${text}`),
  );
  const filters = form(
    "bar",
    search,
    field("User", "user"),
    field("Device", "device"),
    field("Event", "event", { placeholder: "such as account" }),
    field("Command", "command", { placeholder: "such as ^reload|shutdown" }),
    field("Outcome", "outcome", { placeholder: "such as not_ok" }),
    h("select", { name: "minutes", ariaLabel: "Period" }, periods, h("option", { value: "" }, "Any time")),
    field("Or from (UTC)", "from", { type: "datetime-local" }),
    field("To (UTC)", "to", { type: "datetime-local" }),
    submit("Search"),
  );
  return [h("h1", {}, "Audit log"), remembering(drafts, filters), results];
}
