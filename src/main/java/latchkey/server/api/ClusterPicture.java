package latchkey.server.api;

import java.util.ArrayList;
import java.util.Map;
import latchkey.api.ClusterReply;
import latchkey.api.ClusterReply.Node;
import latchkey.api.LevelReply;
import latchkey.audit.Health;
import latchkey.consensus.MemberStatus;
import latchkey.model.Layout;
import latchkey.model.Settings;
import latchkey.server.ConfirmationAge;
import latchkey.server.Survey;
import latchkey.store.RegionReport;
import latchkey.wire.Level;

/** Lays a survey over the layout, so that what did not answer shows as unreachable. */
record ClusterPicture(Layout layout, Settings settings, Survey survey) {
  private static final String UNREACHABLE = "unreachable";

  ClusterReply seenFrom(String processId, int level, Map<String, Health.Room> auditRooms) {
    return new ClusterReply(
        processId,
        layout.regions().stream().map(region -> region(region.name())).toList(),
        new LevelReply(level, Level.NEWEST),
        auditRooms.entrySet().stream()
            .filter(it -> it.getValue() != Health.Room.OK)
            .map(it -> new ClusterReply.Shortage(it.getKey(), it.getValue().label()))
            .toList());
  }

  private ClusterReply.Region region(String name) {
    var nodes = new ArrayList<Node>();
    for (String id : layout.membersIn(name)) {
      nodes.add(member(id, id.equals(Layout.directoryMember(name)) ? "directory" : "store"));
    }
    RegionReport report = survey.regions().get(name);
    if (report == null) {
      return new ClusterReply.Region(name, UNREACHABLE, null, null, null, nodes);
    }
    report.servers().stream().map(ClusterPicture::server).forEach(nodes::add);
    long ceilingMs =
        report.ceilingMs() > 0 ? report.ceilingMs() : settings.stalenessCeiling().toMillis();
    long ceilingLeftMs = Math.max(0, ceilingMs - report.confirmationAgeMs());
    return new ClusterReply.Region(
        name,
        report.standing().label(),
        report.markIndex(),
        ConfirmationAge.isNever(report.confirmationAgeMs()) ? null : report.confirmationAgeMs(),
        ceilingLeftMs,
        nodes);
  }

  private Node member(String id, String role) {
    MemberStatus status = survey.members().get(id);
    if (status == null) {
      return new Node(id, role, UNREACHABLE, null, null);
    }
    return new Node(id, role, status.state(), status.markIndex(), status.waitingFor().orElse(null));
  }

  private static Node server(RegionReport.Server server) {
    String state = server.isSilent() ? UNREACHABLE : server.standing().label();
    return new Node(server.id(), "server", state, server.markIndex(), null);
  }
}
