package latchkey.drill.load.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import latchkey.tacacs.Arguments;
import org.junit.jupiter.api.Test;

class ProfileTest {
  @Test
  void eachPlatformWordsACommandItsOwnWay() {
    assertThat(Profile.IOS.command("do  show ip").all())
        .containsExactly(
            "service=shell", "cmd=do-exec", "cmd-arg=show", "cmd-arg=ip", "cmd-arg=<cr>");
    assertThat(Profile.IOSXR.command("exit").all())
        .containsExactly("service=shell", "cmd=exit", "cmd-arg=");
    assertThat(Profile.LINUX.command("do ping a").all())
        .containsExactly("service=shell", "cmd=/usr/bin/ping", "cmd-arg=a");
  }

  @Test
  void aLinuxHostGivesAProgramOnlyItsOwnArguments() {
    assertThat(Profile.LINUX.command("show logging 'a | b'| include A|B").all())
        .containsExactly("service=shell", "cmd=/usr/bin/show", "cmd-arg=logging", "cmd-arg=a | b");
  }

  @Test
  void aDeviceRefusesAnExecReplyThatDoesNotSuitIt() {
    var optionalRoles = Arguments.of("priv-lvl=15", "shell:roles*network-admin");

    assertThat(Profile.IOS.accepts(optionalRoles, 15)).isFalse();
    assertThat(Profile.EOS.accepts(optionalRoles, 15)).isTrue();
    assertThat(Profile.EOS.accepts(Arguments.of("priv-lvl=15", "shell:roles=x"), 15)).isFalse();
    assertThat(Profile.IOS.accepts(Arguments.of("priv-lvl=15"), 1)).isFalse();
    assertThat(Profile.JUNOS.accepts(Arguments.of("priv-lvl=15"), 15)).isFalse();
  }

  @Test
  void everyPlatformCanSendTheLongestCommandThatAWorkloadMayHave() {
    String line = String.join(" ", Collections.nCopies(253, "w".repeat(247)));
    for (Profile profile : Profile.values()) {
      assertThat(profile.command(line).all())
          .hasSizeLessThanOrEqualTo(255)
          .allMatch(argument -> argument.length() <= 255)
          .contains("cmd-arg=" + "w".repeat(247));
    }
  }

  @Test
  void aLongCommandIsCutToFitItsRecord() {
    assertThat(Profile.recorded("é".repeat(200))).isEqualTo("cmd=" + "é".repeat(123) + " <cr>");
  }
}
