package latchkey.drill.check;

import org.jspecify.annotations.Nullable;

/**
 * What the marks mean for one credential. Each time is {@link Times#NEVER} if it did not come.
 *
 * @param fromUs from when it may be dead
 * @param savedUs when a mark that surely kills it was saved
 * @param refusedUs when a change that names it was tried and refused
 * @param only the one change that can have killed it, if that one surely does once it applies
 */
record Revocation(long fromUs, long savedUs, long refusedUs, @Nullable Submission only) {
  static final Revocation NONE = new Revocation(Times.NEVER, Times.NEVER, Times.NEVER, null);

  /** Adds a mark that may kill the credential, or that does if it applied ({@code sure}). */
  Revocation with(Submission change, boolean sure) {
    Submission alone = only;
    if (change.submittedUs() != Times.NEVER && !change.equals(only)) {
      alone = sure && fromUs == Times.NEVER ? change : null;
    }
    return new Revocation(
        Math.min(fromUs, change.submittedUs()),
        sure ? Math.min(savedUs, change.savedUs()) : savedUs,
        change.triedUs() < change.submittedUs() ? Math.min(refusedUs, change.triedUs()) : refusedUs,
        alone);
  }

  /** The same, but it may also be dead from this time on. */
  Revocation orFrom(long us) {
    return us < fromUs ? new Revocation(us, savedUs, refusedUs, null) : this;
  }

  boolean mayApply(Span when) {
    return fromUs <= when.toUs();
  }
}
