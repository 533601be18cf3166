package latchkey.drill.check;

/**
 * What one mark may have done to a line's good shells.
 *
 * @param stands when the line may have been barred
 * @param lastNamedUs a login whose token was minted after this must have been kept clear of it
 * @param by the marks of the login that raised it, or none for a line that may be coarse
 */
record Bar(Span stands, long lastNamedUs, Revocation by) {
  /** Whether this login was on the line when it was barred, or raced the mark. */
  boolean mayCatch(Login login) {
    return login.namedUs() <= lastNamedUs;
  }

  @Override
  public String toString() {
    return "may be barred " + stands + " for tokens minted by " + Times.text(lastNamedUs);
  }
}
