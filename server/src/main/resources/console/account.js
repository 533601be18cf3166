// The user's own sign-in, rights and logins.

import { get } from "./api.js";
import { badge, div, fill, h, hint, mono, notice, table, utc } from "./dom.js";
import { ownLogins } from "./logins.js";

const SHOWN_ELSEWHERE = new Set(["name", "role", "principal_groups", "principals"]);

/** Every other field narrows the grant, so none is left out. */
function terms(grant) {
  return Object.entries(grant)
    .filter(([name, value]) => !SHOWN_ELSEWHERE.has(name) && value?.length !== 0)
    .map(([name, value]) =>
      name === "on_request"
        ? div("", badge("only on request"), terms(value))
        : div("prose", `${name.replaceAll("_", " ")}: ${[value].flat().join(", ")}`),
    );
}

export function accountPage({ me }) {
  const place = div("");
  get("/v1/whoami").then(
    (now) =>
      fill(
        place,
        table(
          {
            Groups: (it) => it.groups.join(", ") || "none",
            "Admin rights": (it) => (it.admin ? "all" : it.admin_rights?.join(", ") || "none"),
            "Signed in until": (it) => utc(it.expires_at),
            "Sign-in": (it) => mono(it.sign_in),
          },
          [now],
        ),
        h("h2", {}, "Grants"),
        now.grants.length > 0
          ? table(
              { Grant: (it) => it.name, Role: (it) => it.role, "Applies to": terms },
              now.grants,
            )
          : hint("No grant gives you a role on a device."),
      ),
    (problem) => fill(place, notice("bad", problem.message)),
  );
  return [h("h1", {}, me.name), place, h("h2", {}, "Logins"), ownLogins()];
}
