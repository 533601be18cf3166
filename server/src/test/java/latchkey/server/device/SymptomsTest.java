package latchkey.server.device;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Shipped;
import latchkey.server.audit.masking.CommandSecrets;
import org.junit.jupiter.api.Test;

class SymptomsTest {
  private final List<String> records = new ArrayList<>();
  private long nowMs;
  private final Symptoms symptoms =
      new Symptoms(
          (event, fields) -> {
            records.add(event + " " + String.join(" ", fields));
            return completedFuture(null);
          },
          () -> nowMs);

  @Test
  void eachSymptomOfADeviceIsNotedOnceInAWhile() {
    InetAddress sender = InetAddress.ofLiteral("192.0.2.1");
    for (; nowMs <= Symptoms.REPEAT_MS; nowMs += Symptoms.REPEAT_MS / 100) {
      symptoms.dropped("r1", sender, "tacacs", "wrong key");
    }
    symptoms.usedSecret("r1", "secret");
    symptoms.usedSecret("r1", "second_secret");
    symptoms.usedSecret("r1", "second_secret");

    String drop = "dropped device r1 protocol tacacs source 192.0.2.1 details Wrong key.";
    assertThat(records)
        .containsExactly(
            drop,
            drop,
            "secret_used device r1 field secret",
            "secret_used device r1 field second_secret");
  }

  @Test
  void theReasonForADropIsNotTakenForASecret() {
    String problem = "wrong key: the lengths in a body do not add up";
    symptoms.dropped("r1", InetAddress.ofLiteral("192.0.2.1"), "tacacs", problem);

    String details = records.getFirst().split(" details ", -1)[1];
    assertThat(CommandSecrets.mask("details", details, () -> Shipped.named("ios").grammar()))
        .containsIgnoringCase(problem);
  }

  @Test
  void onlyASlowLoginIsNotedEvenIfItFails() {
    var slow = new CompletableFuture<Void>();
    symptoms.time("r1", "radius", slow);
    symptoms.time("r2", "radius", completedFuture(null));

    nowMs = 1070;
    slow.completeExceptionally(new IllegalStateException());

    assertThat(records).containsExactly("slow_login device r1 protocol radius took_ms 1070");
  }
}
