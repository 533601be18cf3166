package latchkey.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CommandSecretsTest {
  /** What is in braces is a secret, and all else must stay. */
  static Stream<String> commands() {
    return """
        username x secret {Canary} <cr>
        username x privilege 15 secret 9 {$9$abc$def}
        username x password 0 {Canary} role network-admin
        username x role network-admin secret sha512 {Canary}
        username x password {password} role admin
        ENABLE SECRET level 5 0 {two words}
        password {1234}
        tacacs-server key {a long phrase} <cr>
        tacacs-server host 192.0.2.1 key 7 {"a b"} port 49
        radius-server host 192.0.2.1 auth-port 1812 key {Canary} authentication accounting
        key 7 {0822455D0A16}
        key-string password {Canary}
        key config-key password-encrypt {Canary}
        client 192.0.2.1 server-key {Canary}
        neighbor 192.0.2.1 password {Canary}
        password encrypted {Canary}
        ip ospf message-digest-key 1 md5 {Canary}
        ip ospf authentication-key {Canary}
        isis password {Canary}
        lsp-password hmac-md5 clear {Canary}
        ntp authentication-key 1 md5 {Canary 7}
        crypto isakmp key {Canary} address 192.0.2.1
        pre-shared-key local {Canary}
        ppp chap password 0 {Canary}
        standby 1 authentication {Canary}
        standby 1 authentication md5 key-string {Canary}
        vrrp 1 authentication text {Canary}
        ip nhrp authentication {Canary}
        snmp-server community {Canary} RO 10
        snmp-server community 7 {Canary} rw
        snmp-server host 192.0.2.1 {Canary}
        snmp-server host 192.0.2.1 vrf mgmt traps version 2c {Canary} udp-port 162
        snmp-server user u g v3 auth sha {Canary} priv aes 128 {Canary}
        configure terminal ; username x password {Canary} ; reload
        copy ftp://bob:{Can@ary}@192.0.2.1/x flash:
        set system tacplus-server 192.0.2.1 secret {"a b"} timeout 3
        set system root-authentication plain-text-password-value {Canary}
        set system login user x authentication encrypted-password {"$6$a$b"}
        set security ike policy p pre-shared-key ascii-text {Canary}
        set protocols ospf area 0 interface ge-0/0/0 authentication md5 1 key {Canary}
        set snmp community {Canary} authorization read-only
        set snmp v3 usm local-engine user u privacy-aes128 privacy-password {Canary}
        set security macsec connectivity-association a pre-shared-key {cak 0123abcd}
        sudo config tacacs passkey {Canary}
        config tacacs add 192.0.2.1 -k {Canary} -p 1
        config snmp community add {Canary} RO
        sshpass -p {Canary} ssh bob@192.0.2.1
        curl -u {bob:Canary} -H {'Authorization: Bearer Canary'} https://192.0.2.1/?token={Canary}&a=b
        snmpwalk -v2c -c {Canary} 192.0.2.1
        tool --password {Canary} --verbose PGPASSWORD={'a b'} next
        echo {bob:Canary} | sudo chpasswd
        show version <cr>
        show key chain
        key chain CORE
        key 1
        ntp server 192.0.2.1 key 5 prefer
        ntp trusted-key 5
        crypto key generate rsa modulus 2048
        service password-encryption
        set community 64496:100 additive
        aaa authentication login default group tacacs+ local
        description it's the uplink - to agg-07
        """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("commands")
  void aSecretIsMaskedAndTheRestOfTheCommandStays(String example) {
    String typed = example.replaceAll("[{}]", "");
    String logged = example.replaceAll("\\{[^}]*}", "[secret]");
    assertThat(CommandSecrets.mask("command", typed)).isEqualTo(logged);
    if (!typed.contains("\"")) {
      assertThat(CommandSecrets.mask("attributes", "A=\"cmd=" + typed + "\" B=\"kept\" C=1"))
          .isEqualTo("A=\"cmd=" + logged + "\" B=\"kept\" C=1");
    }
  }

  @Test
  void aCommandIsMaskedThoughEachWordIsAnArgumentOrAnAttribute() {
    assertThat(CommandSecrets.mask("details", "cmd=enable cmd-arg=secret cmd-arg=Canary task_id=7"))
        .isEqualTo("cmd=enable cmd-arg=secret cmd-arg=[secret] task_id=7");
    assertThat(CommandSecrets.mask("attributes", "V=\"cmd=password\" V=\"cmd-arg=Canary\" W=\"a\""))
        .isEqualTo("V=\"cmd=password\" V=\"cmd-arg=[secret]\" W=\"a\"");
    assertThat(CommandSecrets.mask("attributes", "User-Password=[withheld]"))
        .endsWith("[withheld]");
    assertThat(CommandSecrets.mask("reason", "password leaked")).isEqualTo("password leaked");
  }

  @Test
  void noTextMakesItFail() {
    List<String> words = commands().flatMap(it -> Stream.of(it.split("[ {}]"))).toList();
    var random = new Random(1);
    for (int i = 0; i < 3000; i++) {
      String text =
          random
              .ints(i < 10 ? 20_000 : random.nextInt(8), 0, words.size())
              .mapToObj(words::get)
              .collect(Collectors.joining(i % 3 == 0 ? "" : " "));
      for (String field : List.of("command", "details", "attributes")) {
        assertThat(CommandSecrets.mask(field, "before " + text)).startsWith("before ");
      }
    }
    for (String piece : List.of("a'", "\"\"", "key-", "://a:", "$1", "key ", "snmp host ")) {
      assertThat(CommandSecrets.mask("command", "key " + piece.repeat(30_000))).startsWith("key ");
    }
  }
}
