// Revoking and locking, and saying what that achieved.

import { postOnce } from "./api.js";
import { button, div, field, fill, form, h, hint, notice, submit } from "./dom.js";

/**
 * Opens a dialog that writes one mark.
 *
 * @param choices marks, by their descriptions
 * @param onSaved gets the mark's description, the mark and its index
 */
export function askForMark(choices, onSaved) {
  const outcome = div("");
  const close = () => dialog.close();
  const finish = (...children) => fill(dialog, ...children, button("Close", close));

  /** Once an attempt is in doubt, a refusal speaks only for itself. */
  async function write(path, choice, request, wasInDoubt = false) {
    try {
      const reply = await postOnce(path, request);
      if (reply.outcome === "local") {
        finish(
          notice(
            "warn",
            `Locked in ${reply.region} only, until the lock can be saved for all regions.`,
          ),
        );
      } else {
        close();
        onSaved(choice, request.marks[0], reply.index);
      }
    } catch (problem) {
      if (wasInDoubt || problem.inDoubt) {
        finish(
          notice("warn", `Unknown: it may or may not apply. ${problem.message}`),
          form("bar", () => write(path, choice, request, true), submit("Ask again")),
        );
        return;
      }
      const lockHere = () => write("/v1/local-marks", choice, requestFor(request.marks[0]));
      const canLockHere = problem.code === "no_majority" && request.marks[0].kind === "lock";
      fill(
        outcome,
        notice("bad", `Refused: nothing has changed. ${problem.message}`),
        canLockHere && form("bar", lockHere, submit("Lock in this region only")),
      );
    }
  }

  const requestFor = (mark) => ({ request_id: crypto.randomUUID(), marks: [mark] });
  const confirm = ({ choice, reason }) =>
    write("/v1/marks", choice, requestFor({ ...choices[choice], reason }));
  const dialog = h(
    "dialog",
    { ariaLabel: "Revoke or lock", onclose: () => dialog.remove() },
    h("h2", {}, "Revoke or lock"),
    hint(
      "A revocation ends what exists now, for good. A lock also refuses new logins, until it is lifted with latchkey unlock.",
    ),
    form(
      "stack",
      confirm,
      h(
        "select",
        { name: "choice", ariaLabel: "Action" },
        Object.keys(choices).map((text) => h("option", { value: text }, text)),
      ),
      field("Reason, for the audit log", "reason", { required: true, maxLength: 1000 }),
      div("bar", submit("Confirm"), button("Cancel", close)),
    ),
    outcome,
  );
  document.body.append(dialog);
  dialog.showModal();
}
