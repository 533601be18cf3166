// Signing in, with a password and a code or at the company's provider.

import { get, post, postOnce } from "./api.js";
import { button, div, field, fill, form, h, notice, submit } from "./dom.js";

const ATTEMPT = "latchkey-sso-attempt";
const PROVIDER_PATIENCE_MS = 40_000;

async function beginSignOn() {
  const begun = await post("/v1/sso/attempts", { redirect_uri: `${location.origin}/` });
  sessionStorage.setItem(ATTEMPT, begun.attempt);
  location.assign(begun.authorization_url);
}

/** Does nothing unless the provider has just sent the browser back. */
export async function finishSignOn() {
  const response = location.search.slice(1);
  if (!new URLSearchParams(response).has("state")) return;
  const attempt = sessionStorage.getItem(ATTEMPT);
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", "/");
  if (!attempt) throw new Error("That sign-on did not begin in this tab. Begin again.");
  const { proof } = await post("/v1/sso/proofs", { attempt, response }, PROVIDER_PATIENCE_MS);
  await postOnce("/v1/sign-ins", { proof });
}

export function signInPage(onSignedIn, firstNotice) {
  const outcome = div("", firstNotice);
  const tell = (problem) => fill(outcome, notice("bad", problem.message));
  const signIn = ({ code, ...others }) =>
    postOnce("/v1/sign-ins", { ...others, code: code.replace(/\s/g, "") }).then(onSignedIn, tell);
  const signOn = div("stack");
  get("/console/options").then(({ sso }) => {
    if (sso)
      fill(
        signOn,
        button("Use single sign-on", () => beginSignOn().catch(tell)),
      );
  }, tell);
  return h(
    "main",
    { className: "sign-in card" },
    h("h1", { className: "brand" }, h("img", { src: "/console/icon.svg", alt: "" }), "Latchkey"),
    outcome,
    form(
      "stack",
      signIn,
      field("User", "user", { required: true, autocomplete: "username" }),
      field("Password", "password", {
        required: true,
        type: "password",
        autocomplete: "current-password",
      }),
      field("Code from your authenticator", "code", {
        required: true,
        inputMode: "numeric",
        autocomplete: "one-time-code",
      }),
      submit("Sign in"),
      signOn,
    ),
  );
}
