package latchkey.drill.check;

/**
 * What good shells paid for the revocations of others.
 *
 * @param good how many of the offered load's shells asked about a command before any mark of their
 *     own
 * @param ended how many of those a retired name or a bar then denied one
 */
public record EndedShells(long good, long ended) {
  EndedShells plus(EndedShells more) {
    return new EndedShells(good + more.good, ended + more.ended);
  }
}
