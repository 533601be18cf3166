// Runs oidc-provider on loopback: node oidc_provider.mjs INSTALL_DIR ISSUER CERTIFICATE KEY SECRET
// Its login page takes a query, ?subject=...&acr=..., so that a test needs no browser.
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createRequire } from "node:module";

const [installDir, issuer, certificate, key, secret] = process.argv.slice(2);
const { default: Provider } = await import(createRequire(`${installDir}/`).resolve("oidc-provider"));
const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });

const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "latchkey",
      client_secret: secret,
      application_type: "native",
      redirect_uris: ["http://127.0.0.1/callback", "https://console.test/"],
    },
  ],
  acrValues: ["password", "mfa"],
  cookies: { keys: [randomUUID()] },
  features: { devInteractions: { enabled: false } },
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub }) }),
  jwks: { keys: [privateKey.export({ format: "jwk" })] },
  pkce: { required: () => true },
});

// As real providers do, it bends fields that a client need not read, and is sometimes slow.
let isCold = true;
provider.use(async (context, next) => {
  await next();
  if (context.body?.jwks_uri) context.body.ui_locales_supported = ["en_GB"];
  if (context.body?.id_token) {
    context.body.refresh_token = "";
    if (isCold) await new Promise((resume) => setTimeout(resume, 3500));
    isCold = false;
  }
});

async function logIn(request, response, query) {
  const accountId = query.get("subject");
  if (accountId === null) {
    response.setHeader("Content-Type", "text/html");
    return response.end(
      "<form><input name=subject aria-label=Subject><input type=hidden name=acr value=mfa></form>",
    );
  }
  const grant = new provider.Grant({ accountId, clientId: "latchkey" });
  grant.addOIDCScope("openid");
  await provider.interactionFinished(request, response, {
    login: { accountId, acr: query.get("acr") },
    consent: { grantId: await grant.save() },
  });
}

const serve = provider.callback();
createServer({ cert: readFileSync(certificate), key: readFileSync(key) }, (request, response) => {
  const url = new URL(request.url, provider.issuer);
  return url.pathname.startsWith("/interaction/")
    ? logIn(request, response, url.searchParams)
    : serve(request, response);
}).listen(Number(new URL(issuer).port), new URL(issuer).hostname);
