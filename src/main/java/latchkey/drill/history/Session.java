package latchkey.drill.history;

import java.util.List;

/**
 * One token from its mint to its login's last record.
 *
 * @param probing whether the drill opened it only to test a promise, outside the offered load
 * @param signIn the id of the sign-in that the mints showed
 * @param clientRegion the region whose servers were asked to mint
 * @param port the port of the commands; where a platform's ports are unique, no other open session
 *     of the device has it
 * @param mints every try in order; only the last can have succeeded, and its id is the token's
 * @param exchanges in the order in which they ended; none if no mint succeeded
 */
public record Session(
    boolean probing,
    int principal,
    String signIn,
    int device,
    Protocol protocol,
    int clientRegion,
    String remoteAddress,
    String port,
    List<Call> mints,
    List<Exchange> exchanges)
    implements Entry {

  /** How the device redeemed the token. */
  public enum Protocol {
    TACACS_ASCII,
    TACACS_PAP,
    RADIUS
  }
}
