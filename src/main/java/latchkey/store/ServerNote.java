package latchkey.store;

import java.util.List;

/**
 * What a server tells its witness of itself, for operators. Servers take no calls, so this is how
 * another one learns of it.
 *
 * @param auditDiskIsBad whether its own audit disk is full, failing or slow
 */
public record ServerNote(String release, boolean auditDiskIsBad, List<Export> exports) {
  /** The age of the oldest record that a sink has not confirmed. */
  public record Export(String sink, long lagMs) {}
}
