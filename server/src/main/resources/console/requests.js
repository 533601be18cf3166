// Asking for a role for a time, and deciding what others ask for.

import { get, postOnce, untilShown } from "./api.js";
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
  notice,
  submit,
  utc,
} from "./dom.js";

const COLUMNS = {
  User: (it) => mono(it.user),
  Role: (it) => it.role,
  Devices: (it) => div("prose", mono(it.devices.join(" "))),
  For: (it) => it.duration,
  Reason: (it) => div("prose", it.reason),
  State: (it) => [badge(it.state), it.decided_by && ` ${it.decided_by}`],
  Until: (it) => it.until && utc(it.until),
};

export function requestsPage({ me, devices }) {
  const [asking, outcome, results] = [div(""), div(""), div("")];

  /** Once an attempt is in doubt, only a success under the same request id settles it. */
  async function send(path, fields, done) {
    const request = { request_id: crypto.randomUUID(), ...fields };
    try {
      await untilShown(await postOnce(path, request));
      fill(outcome, notice("good", done));
    } catch (problem) {
      fill(
        outcome,
        problem.inDoubt || fields.request_id
          ? [
              notice("warn", `Unknown: it may or may not apply. ${problem.message}`),
              form("bar", () => send(path, request, done), submit("Ask again")),
            ]
          : notice("bad", `Refused: nothing has changed. ${problem.message}`),
      );
    }
    await show();
  }

  function actions({ id, user, state, you_may_approve }) {
    const action = (text, path, verb) =>
      form("", () => send(path, { id }, `You ${verb} ${user}'s request.`), h("button", {}, text));
    return div(
      "actions",
      state === "pending" && you_may_approve && action("Approve", "/v1/approvals", "approved"),
      state === "pending" && action("Deny", "/v1/denials", "denied"),
      state === "approved" && action("End now", "/v1/denials", "ended"),
    );
  }

  /** Rows never move by themselves, or a click could approve the wrong one. */
  function show() {
    const place = div("");
    fill(results, place);
    return listing(place, { ...COLUMNS, Action: actions }, async () => {
      const { requests } = await get("/v1/requests");
      const held = requests.filter((it) => it.user === me.name && it.state === "approved");
      devices.noteApprovals(held.map((it) => it.id));
      return { rows: requests, missing: [] };
    });
  }

  function ask(values) {
    const names = values.devices.split(/[\s,]+/).filter(Boolean);
    return send("/v1/role-requests", { ...values, devices: names }, "Your request is saved.");
  }

  function offer({ grants }) {
    const roles = new Set(grants.filter((it) => it.on_request).map((it) => it.role));
    if (roles.size === 0) return hint("No grant lets you ask for a role.");
    const options = [...roles].map((role) => h("option", {}, role));
    return form(
      "bar",
      ask,
      h("label", {}, "Role", h("select", { name: "role" }, options)),
      field("Devices", "devices", { required: true, placeholder: "core-1 core-2" }),
      field("Duration", "duration", { required: true, placeholder: "such as 2h" }),
      field("Reason", "reason", { required: true }),
      submit("Request"),
    );
  }

  get("/v1/whoami")
    .then(offer, (problem) => notice("bad", problem.message))
    .then((content) => fill(asking, content));
  show();
  const refresh = form("bar", show, h("button", {}, "Refresh"));
  return [h("h1", {}, "Requests"), asking, outcome, results, refresh];
}
