package latchkey.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import latchkey.audit.Batch;
import latchkey.audit.Health;
import latchkey.link.NettyLoop;
import latchkey.server.audit.AuditWriter;
import latchkey.server.audit.Platforms;
import org.junit.jupiter.api.Test;

class MemberAuditTest {
  @Test
  void theStepsOfAHandOverShareTheirSyncs() throws IOException {
    List<String> steps = IntStream.range(0, 200).mapToObj(it -> "lock device:d" + it).toList();
    var synced = new CopyOnWriteArrayList<Batch>();
    AuditWriter.Destination slowDisk =
        (batch, _) -> {
          synced.add(batch);
          return new CompletableFuture<>().completeOnTimeout(batch, 20, MILLISECONDS);
        };

    try (var loop = new NettyLoop("audit");
        var writer =
            new AuditWriter("member", Platforms.NONE, loop, slowDisk, () -> Health.Room.OK, null)) {
      MemberAudit.recordIn(writer, "restore", "witness", steps);
    }

    assertThat(synced).flatMap(Batch::records).map(it -> it.field("detail")).isEqualTo(steps);
    assertThat(synced).hasSizeLessThan(steps.size());
  }
}
