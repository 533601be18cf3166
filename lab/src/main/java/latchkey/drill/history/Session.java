package latchkey.drill.history;

import java.util.List;
import latchkey.wire.Since;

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
 * @param user the login name that the device sent; empty in a file from before numbered names
 * @param ignoredName whether that is another of the principal's names than the mint gave
 * @param standingName the one that the mint gave; empty with no token
 * @param standInAsks how many of the last mints asked for a stand-in
 * @param stoodIn whether {@code clientRegion} keeps its token in place of the device's own region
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
    List<Exchange> exchanges,
    @Since(2) String user,
    @Since(2) boolean ignoredName,
    @Since(5) String standingName,
    @Since(5) int standInAsks,
    @Since(5) boolean stoodIn)
    implements Entry {
  /** One that asked for no stand-in. */
  public Session(
      boolean probing,
      int principal,
      String signIn,
      int device,
      Protocol protocol,
      int clientRegion,
      String remoteAddress,
      String port,
      List<Call> mints,
      List<Exchange> exchanges,
      String user,
      boolean ignoredName,
      String standingName) {
    this(
        probing,
        principal,
        signIn,
        device,
        protocol,
        clientRegion,
        remoteAddress,
        port,
        mints,
        exchanges,
        user,
        ignoredName,
        standingName,
        0,
        false);
  }

  /** How the device redeemed the token. */
  public enum Protocol {
    TACACS_ASCII,
    TACACS_PAP,
    RADIUS
  }
}
