package latchkey.model;

/**
 * All that a mark can know of a token, and of the login that it opens.
 *
 * @param mintIndex the home shard's mark index at the mint, which a device's marks are held against
 */
public record Minted(SignIn signIn, String device, long serial, long mintIndex) {
  public Subject subject() {
    return new Subject(Subject.Kind.TOKEN, signIn.principal(), device, serial);
  }
}
