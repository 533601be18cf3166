package latchkey.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import latchkey.api.ClusterReply;
import latchkey.api.ClusterReply.Export;
import latchkey.api.ClusterReply.Node;
import latchkey.api.DrainReply;
import latchkey.api.GrowthReply;
import latchkey.api.LevelReply;
import latchkey.audit.Health;
import latchkey.audit.Holding;
import latchkey.consensus.MemberStatus;
import latchkey.link.Upkeep;
import latchkey.model.Settings;
import latchkey.model.layout.Layout;
import latchkey.server.admin.Survey;
import latchkey.server.lease.ConfirmationAge;
import latchkey.store.witness.RegionReport;
import latchkey.store.witness.ServerNote;
import latchkey.wire.Level;
import latchkey.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * Lays a survey over the layout, so that what did not answer shows as unreachable.
 *
 * @param level the committed one
 * @param holders the store members that reported on their copies of the audit log
 */
record ClusterPicture(
    Layout layout,
    Settings settings,
    int level,
    Survey survey,
    Map<String, Holding> holders,
    long nowMs) {
  private static final String UNREACHABLE = "unreachable";
  private static final String BAD_DISK = "its audit disk is full, failing or slow";
  private static final String AWAITS_THE_UPGRADE =
      "it serves nothing until you run: latchkey upgrade";
  private static final String NO_COPIES =
      "it does not report on its audit copies: it is still reading them, or their disk is bad";

  ClusterReply seenFrom(String processId, String region, Health.Room regionsRoom) {
    var rooms = new TreeMap<String, Health.Room>(Map.of(region, regionsRoom));
    holders.forEach((id, holding) -> rooms.put(id, holding.room()));
    return new ClusterReply(
        processId,
        layout.regions().stream().map(each -> region(each.name())).toList(),
        new LevelReply(level, Level.NEWEST),
        rooms.entrySet().stream()
            .filter(it -> it.getValue() != Health.Room.OK)
            .map(it -> new ClusterReply.Shortage(it.getKey(), it.getValue().label()))
            .toList(),
        survey.canSave(),
        unevenSettings(),
        null);
  }

  private @Nullable List<String> unevenSettings() {
    var settings = new UnevenSettings();
    survey.members().forEach((id, status) -> settings.add(id, status.upkeep()));
    survey.regions().values().stream()
        .flatMap(report -> report.servers().stream())
        .filter(server -> !server.isSilent())
        .forEach(server -> settings.add(server.id(), server.note().flatMap(ServerNote::upkeep)));
    return settings.sentences().isEmpty() ? null : settings.sentences();
  }

  private ClusterReply.Region region(String name) {
    var nodes = new ArrayList<Node>();
    for (String id : layout.membersIn(name)) {
      nodes.add(member(id, id.equals(Layout.directoryMember(name)) ? "directory" : "store"));
    }
    GrowthReply progress = GrowthEndpoints.progress(layout, layout.indexOf(name), List.of());
    GrowthReply growth = progress.hasFinished() ? null : progress;
    DrainReply away = DrainEndpoints.progress(layout, layout.indexOf(name), List.of());
    DrainReply drain = away.hasFinished() && away.to().equals(name) ? null : away;
    RegionReport report = survey.regions().get(name);
    if (report == null) {
      Long silentForMs = survey.silentForMs().get(name);
      Long leftMs =
          silentForMs == null
              ? null
              : Math.max(0, settings.stalenessCeiling().toMillis() - silentForMs);
      return new ClusterReply.Region(
          name, UNREACHABLE, null, null, leftMs, nodes, null, growth, drain);
    }
    report.servers().forEach(server -> nodes.add(server(server, name)));
    long ceilingMs =
        report.ceilingMs() > 0 ? report.ceilingMs() : settings.stalenessCeiling().toMillis();
    long ceilingLeftMs = Math.max(0, ceilingMs - report.confirmationAgeMs());
    return new ClusterReply.Region(
        name,
        report.standing().label(),
        report.markIndex(),
        ConfirmationAge.isNever(report.confirmationAgeMs()) ? null : report.confirmationAgeMs(),
        ceilingLeftMs,
        nodes,
        report.localLocks() == 0 ? null : report.localLocks(),
        growth,
        drain);
  }

  private Node member(String id, String role) {
    MemberStatus status = survey.members().get(id);
    if (status == null) {
      return new Node(id, role, UNREACHABLE, null, null, null, null, null, null, null, null);
    }
    Holding holding = holders.get(id);
    boolean silent = holding == null && role.equals("store") && level >= Level.OLDEST_SERVED;
    return new Node(
        id,
        role,
        status.state(),
        status.markIndex(),
        status.waitingFor().orElse(null),
        status.trouble().orElse(silent ? NO_COPIES : null),
        status.release().isEmpty() ? releaseAt(levelOf(id), Level.NEWEST) : status.release(),
        status.slowestSyncMs(),
        holding == null ? null : new ClusterReply.Copies(holding.owed(), holding.refilling()),
        null,
        warnings(status.upkeep()));
  }

  private Node server(RegionReport.Server server, String region) {
    Optional<ServerNote> note = server.note().filter(_ -> !server.isSilent());
    int witnessLevel =
        layout.members(layout.witnessOf(region)).stream()
            .filter(this::leads)
            .mapToInt(this::levelOf)
            .min()
            .orElse(Level.FIRST);
    return new Node(
        server.id(),
        "server",
        server.isSilent() ? UNREACHABLE : server.standing().label(),
        server.markIndex(),
        null,
        troubleOf(note),
        note.isPresent() ? note.get().release() : releaseAt(server.level(), witnessLevel),
        null,
        null,
        note.map(ServerNote::exports)
            .filter(all -> !all.isEmpty())
            .map(all -> all.stream().map(it -> new Export(it.sink(), it.lagMs())).toList())
            .orElse(null),
        warnings(note.flatMap(ServerNote::upkeep)));
  }

  private @Nullable String troubleOf(Optional<ServerNote> note) {
    if (level < Level.OLDEST_SERVED) {
      return AWAITS_THE_UPGRADE;
    }
    return note.filter(ServerNote::auditDiskIsBad).isPresent() ? BAD_DISK : null;
  }

  private @Nullable List<String> warnings(Optional<Upkeep> upkeep) {
    return upkeep.map(it -> it.warnings(nowMs)).filter(all -> !all.isEmpty()).orElse(null);
  }

  private boolean leads(String member) {
    MemberStatus status = survey.members().get(member);
    return status != null && status.leader();
  }

  private int levelOf(String member) {
    return survey.levels().getOrDefault(member, 0);
  }

  /**
   * Until an upgrade is committed, a process may show only the newest level that it shares with
   * whoever saw it.
   */
  private static @Nullable String releaseAt(int shared, int observers) {
    return shared < Level.FIRST
        ? null
        : Release.firstAt(shared) + (shared < observers ? "" : " or later");
  }
}
