package latchkey.audit;

/**
 * A holder's answer to a part of a {@link Census}.
 *
 * @param done the wanted records that it has been through, whether or not they counted
 * @param tally compressed
 */
public record Counted(Ranges done, byte[] tally) {
  public Tally read() {
    return Tally.decompress(tally);
  }
}
