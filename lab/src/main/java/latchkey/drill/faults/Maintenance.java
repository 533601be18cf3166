package latchkey.drill.faults;

import static latchkey.drill.history.Clock.micros;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import latchkey.api.DrainRequest;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.workload.Fault;
import latchkey.drill.workload.Fault.Action;
import latchkey.lab.Lab;

/** Drains a region, may switch it off and on as the runbook says, and undrains it. */
record Maintenance(Lab lab, Clock clock, Fault fault, Consumer<FaultSpan> spans) {
  private interface Step {
    void run() throws InterruptedException;
  }

  void run() throws InterruptedException {
    String region = Lab.REGIONS.get(fault.region());
    var away =
        new DrainRequest(
            region, Lab.REGIONS.get(fault.peer()), fault.action() == Action.DRAIN_LOST);
    span(
        fault.action(),
        List.of(),
        () -> lab.drain(away),
        fault.reboot() ? this::switchOff : this::rest,
        () -> lab.drain(new DrainRequest(region, region, false)));
  }

  private void switchOff() throws InterruptedException {
    LabFile.Region region = lab.file().regions().get(fault.region());
    List<String> servers = region.servers().stream().map(LabFile.Server::id).toList();
    List<String> members =
        Stream.concat(Stream.of(region.directory()), region.stores().stream())
            .map(LabFile.Member::id)
            .toList();
    without(servers, () -> without(members, this::rest));
  }

  private void without(List<String> ids, Step meanwhile) throws InterruptedException {
    span(Action.KILL, ids, () -> lab.kill(ids, true), meanwhile, () -> lab.start(ids));
  }

  private void rest() throws InterruptedException {
    clock.sleepUntil(clock.nowUs() + micros(fault.lengthS()));
  }

  private void span(Action action, List<String> ids, Step apply, Step meanwhile, Step undo)
      throws InterruptedException {
    long beginUs = clock.nowUs();
    apply.run();
    long appliedUs = clock.nowUs();
    meanwhile.run();
    long undoUs = clock.nowUs();
    undo.run();
    int peer = action.isADrain() ? fault.peer() : -1;
    spans.accept(
        new FaultSpan(
            action, fault.region(), peer, false, ids, beginUs, appliedUs, undoUs, clock.nowUs()));
  }
}
