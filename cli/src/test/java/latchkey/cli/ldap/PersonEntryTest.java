package latchkey.cli.ldap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import latchkey.config.LdapSyncFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entries as each kind of directory gives them. */
class PersonEntryTest {
  private final Entry entry = new Entry("cn=alice");
  private final PersonEntry person = new PersonEntry(entry, file(true));

  private static LdapSyncFile file(boolean isActiveDirectory) {
    return new LdapSyncFile(
        "job",
        URI.create("ldaps://dc"),
        Optional.empty(),
        "",
        Path.of(""),
        isActiveDirectory,
        "",
        "",
        "sAMAccountName",
        "objectGUID",
        Map.of(),
        Optional.of("https://sso"),
        "objectGUID");
  }

  @ParameterizedTest
  @CsvSource({
    "pwdAccountLockedTime,000001010000Z,false",
    "pwdAccountLockedTime,20260101000000Z,true",
    "pwdAccountLockedTime,00000101000000Z,false",
    "pwdAccountLockedTime,0000010100.0Z,false",
    "pwdAccountLockedTime,19700101000000Z,false",
    "pwdEndTime,'20260601000000,5Z',true",
    "pwdEndTime,2026060100.5Z,true",
    "pwdEndTime,2026053123-02,true",
    "nsAccountLock,TRUE,false",
    "pwdEndTime,20260531235959Z,false",
    "pwdEndTime,202606010100+0200,false",
    "pwdEndTime,000001010000Z,false",
    "pwdEndTime,20260601000001Z,true",
    "pwdStartTime,20260601000001Z,false",
    "pwdStartTime,20260531235959Z,true"
  })
  void openLdapDisablesByALockOrByTime(String attribute, String value, boolean enabled)
      throws LDAPException {
    entry.addAttribute(attribute, value);
    assertThat(new PersonEntry(entry, file(false)).isEnabled(Instant.parse("2026-06-01T00:00:00Z")))
        .isEqualTo(enabled);
  }

  @ParameterizedTest
  @CsvSource({
    "512,0,true",
    "512,-1,true",
    "514,0,false",
    "66048,9223372036854775807,true",
    "512,116444736010000000,true",
    "512,116444735990000000,false"
  })
  void theDisabledAndTheExpiredHaveLeft(String flags, String expires, boolean enabled)
      throws LDAPException {
    entry.addAttribute("userAccountControl", flags);
    entry.addAttribute("accountExpires", expires);
    assertThat(person.isEnabled(Instant.EPOCH)).isEqualTo(enabled);
  }

  @Test
  void aGuidReadsAsWindowsPrintsIt() throws LDAPException {
    entry.addAttribute("objectGUID", HexFormat.of().parseHex("f3f2f1f0f5f4f7f6f8f9fafbfcfdfeff"));
    assertThat(person.in(List.of()).subject()).isEqualTo("f0f1f2f3-f4f5-f6f7-f8f9-fafbfcfdfeff");
  }

  @Test
  void aHiddenIdOrStateIsNeverGuessed() {
    assertThatThrownBy(() -> person.isEnabled(Instant.EPOCH))
        .hasMessageContaining("userAccountControl");
    entry.addAttribute("userAccountControl", "512");
    assertThatThrownBy(() -> person.isEnabled(Instant.EPOCH))
        .hasMessageContaining("accountExpires");
    entry.addAttribute("pwdStartTime", "tomorrow");
    assertThatThrownBy(() -> new PersonEntry(entry, file(false)).isEnabled(Instant.EPOCH))
        .hasMessageContaining("pwdStartTime");
    assertThatThrownBy(() -> person.in(List.of())).hasMessageContaining("objectGUID");
  }

  @Test
  void ofSeveralNamesTheOneInTheDnCounts() throws LDAPException {
    entry.addAttribute("objectGUID", "1");
    entry.addAttribute("sAMAccountName", "alicia", "alice");
    assertThat(person.in(List.of()).name()).isNull();
    entry.setDN("cn=A+samaccountname=alice,dc=example");
    assertThat(person.in(List.of()).name()).isEqualTo("alice");
  }
}
