package latchkey.node;

import latchkey.audit.Copies;
import latchkey.audit.Holder;
import latchkey.link.NettyLoop;
import latchkey.link.TlsLink;
import latchkey.wire.Feature;

/**
 * A loop and a link for audit traffic, so that it and the process's decisions never wait for each
 * other.
 */
record AuditLane(Node node, NettyLoop loop, TlsLink link) {
  static AuditLane open(Node node, String name) {
    NettyLoop loop = node.own(new NettyLoop(name));
    return new AuditLane(node, loop, node.own(new TlsLink(loop, node.credentials, node.addresses)));
  }

  /** Not started yet. */
  Copies copiesOf(Holder own) {
    var config = node.config;
    return new Copies(
        config.identity(), config.layout(), config.settings(), loop, link, own, this::hasCopies);
  }

  boolean hasCopies() {
    return Feature.AUDIT_COPIES.isOnAt(node.around.level().get());
  }
}
