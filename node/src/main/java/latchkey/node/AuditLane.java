package latchkey.node;

import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongSupplier;
import latchkey.audit.Channel;
import latchkey.audit.Copies;
import latchkey.audit.Holder;
import latchkey.audit.disk.Shelf;
import latchkey.audit.disk.Space;
import latchkey.audit.proof.Signer;
import latchkey.consensus.Detours;
import latchkey.link.Link;
import latchkey.link.NettyLoop;
import latchkey.link.TlsLink;
import latchkey.linux.Boot;

/**
 * A loop and a link for audit traffic, so that it and the process's decisions never wait for each
 * other.
 */
final class AuditLane {
  private AuditLane() {}

  static Channel open(Node node, String name) {
    NettyLoop loop = node.own(new NettyLoop(name));
    TlsLink link = node.own(new TlsLink(loop, node.credentials, node.book, node::addressOf));
    return new Channel(loop, link, node.around.level()::get);
  }

  /** The same for reading from every region. */
  static Channel openForSearches(Node node, String name) {
    Channel direct = open(node, name);
    Link link = Detours.forReads(node.around.on(direct.loop(), direct.link()));
    return new Channel(direct.loop(), link, direct.level());
  }

  static Signer signer(Node node) {
    return new Signer(
        node.credentials::own,
        node.around.level()::get,
        node.config.settings().auditRetention(),
        ForkJoinPool.commonPool());
  }

  /** A shelf that the process owns, and whose damaged files it reports. */
  static Shelf shelf(Node node, Path folder, long maxFileBytes) {
    Shelf shelf = node.own(new Shelf(folder, maxFileBytes, Space.sampled()));
    node.link.reportDamage(shelf::damagedFiles);
    return shelf;
  }

  /** Not started yet. */
  static Copies copies(
      Node node,
      LongSupplier groupTimeMs,
      Channel keeping,
      Channel watching,
      Holder own,
      boolean searched) {
    var config = node.config;
    return new Copies(
        config.identity(),
        Boot.id(),
        node.around.layouts(),
        config.settings(),
        groupTimeMs,
        keeping,
        watching,
        own,
        searched);
  }
}
