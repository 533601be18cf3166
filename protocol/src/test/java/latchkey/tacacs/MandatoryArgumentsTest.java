package latchkey.tacacs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static latchkey.tacacs.AuthorizationReply.Status.PASS_REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MandatoryArgumentsTest {
  private static final AuthorizationReply PERMIT =
      AuthorizationReply.pass(Arguments.of("priv-lvl=1"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "service=shell cmd*",
        "service=shell cmd= cisco-av-pair* shell:roles*",
        "service=junos-exec",
        "task_id=7 protocol=ssh service=shell cmd=/usr/bin/ls cmd-arg=a=b",
        "service=shell  cmd* optional*a=b"
      })
  void whatKnownDevicesSendAndWhatIsOptionalChangeNoReply(String asked) throws Exception {
    assertThat(reply(asked, PERMIT)).isEqualTo(PERMIT);
  }

  @ParameterizedTest
  @CsvSource({
    "service=shell cmd* priv-lvl=15 autocmd=reload,      service=shell cmd* priv-lvl=1",
    "service=shell cmd=show cmd-args=a*b cmd-arg=version, service=shell cmd=show cmd-arg=version priv-lvl=1"
  })
  void aPermitLeavesOutWhatWasNotJudged(String asked, String granted) throws Exception {
    assertThat(reply(asked, PERMIT))
        .isEqualTo(new AuthorizationReply(PASS_REPLACE, Arguments.of(granted.split(" ", -1)), ""));
  }

  @Test
  void aDenialStays() throws Exception {
    var denial = AuthorizationReply.fail("No.");
    assertThat(reply("service=shell cmd=reload unknown=1", denial)).isEqualTo(denial);
  }

  private static Body reply(String asked, AuthorizationReply decision) throws Exception {
    var device = new FakeDevice();
    device.decision = () -> completedFuture(decision);
    var request = new AuthorizationRequest(FakeDevice.ALICE, Arguments.of(asked.split(" ", -1)));
    return new Wire(FakeDevice.ADDRESS, device).feed(Wire.opening(request, 1, true)).reply();
  }
}
