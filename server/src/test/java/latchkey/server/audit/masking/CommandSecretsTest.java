package latchkey.server.audit.masking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.model.Shipped;
import latchkey.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommandSecretsTest {
  /** What is in braces is a secret, and all else must stay. */
  static Stream<String> commands() {
    return """
        username x secret {Canary} <cr>
        /usr/bin/curl -H {Authorization: Bearer Canary} https://h/
        /usr/bin/curl -H {X-Auth-Token: Canary} -o out https://h/
        /usr/bin/wget --header={Authorization: Basic Canary} https://h/
        /usr/bin/curl -su {bob:Canary} https://h/
        /usr/bin/curl -sSku{bob:Canary} https://h/
        /usr/bin/curl --user={bob:Canary} https://h/
        bash sh -c "sshpass -p {Canary} ssh core-1"
        bash sudo sh -lc 'sync; sshpass -p {Canary}&&reboot'
        /usr/bin/ssh core-1 "username x secret {Canary}"
        /usr/bin/vtysh -c "neighbor 192.0.2.1 password {Canary}" -c "write memory"
        neighbor PEER-GROUP password {Canary}
        neighbor description password {Canary}
        username term secret {Canary}
        copy ftp://bob:{Can;ary}@h/x flash:
        /bin/sh -c curl ftp://bob:{Can\\&ary}@h/x
        /bin/sh -c sshpass -p {Can\\&ary} ssh h
        /bin/bash x.sh -c site.conf --password {Can&ary}
        /usr/bin/ssh -c aes128-ctr r1 username x password {Can&ary}
        bash FastCli -p 15 -c "username x secret {Can&ary}"
        /usr/bin/curl -H {Authorization: Splunk Canary} -qu {bob:} example.com
        /usr/bin/curl -H {Authorization:Bearer Canary} https://h/
        /usr/sbin/usermod -Gpower bob
        standby 1 authentication {keyCanary}
        ip nhrp authentication {Canarymd5}
        service unsupported-transceiver Kestrel {0123abcd}
        set community {Canary} authorization read-only
        set community 64496:1
        set community CUSTOMERS members 64496:1
        username bob passphrase lifetime 99999 warntime 14 gracetime 3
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
        /usr/bin/sshpass -p {Canary} ssh -p 2222 core-1
        /usr/bin/ssh r1 enable secret level 15 {Canary}
        /usr/bin/sshpass -p {x} ssh -tt -i key -l bob r1 snmp-server host 192.0.2.1 version 2c {Canary}
        /usr/bin/ssh jump ssh r1 standby 1 authentication {Canary}
        /usr/bin/ssh h /usr/bin/tool --password {Canary} wipe all
        /usr/bin/docker exec bgp vtysh -c ip ospf message-digest-key 1 md5 {Canary}
        /usr/bin/python3 /usr/local/bin/config snmp community add {Canary} RO
        /usr/sbin/useradd -G ssh -p {Canary} bob
        /usr/sbin/useradd -s /bin/bash -c description --password {Canary} bob
        /usr/bin/tool /bin/bash description password {Canary} next
        /usr/bin/curl -T /var/log/ssh -u {bob:Canary} ftp://h
        /usr/bin/wget --password={a&Can"ary} ftp://h
        /usr/bin/curl https://h/?a=b&api_key={Canary}&token={Canary}&c=d
        /usr/bin/ipmitool user set password 10 {Canary}
        /bin/bash -c chpasswd <<<{bob:Canary}
        /bin/bash -c chpasswd<<<{bob:Canary}
        /bin/bash -c sudo /usr/sbin/chpasswd<<< {bob:Can/ary}
        /bin/bash -c chpasswd -e<<<{'bob:Can ary'}
        bash sudo chpasswd 0<<<{"bob:Can ary"}
        bash sh -c 'chpasswd<<<{bob:Canary}; reboot'
        sudo passwd --stdin bob <<< {Canary}
        /bin/sh -c chpasswd <<EOF {bob:Canary} {eve:Canary} EOF scp x h:y
        /bin/sh -c chpasswd<< 'END' {bob:Canary} END scp x h:y
        /bin/sh -c echo x > /etc/motd
        /bin/sh -c ssh h <<A chpasswd <<B {bob:Canary} B A scp x h:y
        /bin/sh -c bash <<EOF cat /etc/passwd scp x h:y echo done EOF
        /bin/sh -c tee -a /etc/passwd <<< eve::0:0::/:/bin/sh
        action 1.0 cli command "username bob secret {Canary}"
        action 1.0 cli com "username bob secret {Canary}"
        act 1.0 cl c "user bob priv 15 sec {Canary}"
        action 1.0 cli command "ena secr 5 {Canary}"
        action 1.0 cli command "snmp-s comm {Canary} RO"
        /usr/bin/vtysh -c "nei 192.0.2.1 pas {Canary}"
        /usr/bin/ssh r1 username bob passwo {Canary}
        key-str {Canary}
        snmp-server vrf MGMT host 192.0.2.1 traps version 2c {Canary}
        /usr/local/bin/config snmp user add u Priv RO HMAC-SHA-2 {Canary} AES {Canary}
        /usr/bin/nv set service snmp-server username u auth-sha {Canary} encrypt-aes {Canary}
        /usr/bin/curl -d ["user":"bob","password":"{Canary}"] https://h
        configure system security snmp usm-community {Canary} group g
        trap-target t address 192.0.2.1 snmpv2c notify-community {Canary}
        user u snmp authentication hmac-sha1-96 {Canary} privacy cfb128-aes-128 {Canary}
        user u snmp authentication-protocol hmac-sha1-96 authentication-key {Canary}
        isis authentication-mode hmac-sha256 key-id 1 cipher {Canary}
        rip authentication-mode md5 usual cipher {Canary}
        snmp-agent usm-user v3 u privacy-mode 3des168 cipher {Canary}
        ospfv3 encryption ipsec spi 256 esp aes-128-cbc sha1 passphrase {Canary}
        set priv-pwd {Canary}
        isis authentication-mode hmac-sha256 key-id 1000 cipher {Canary}
        user u snmp hmac-sha secret {Canary}
        /configure system security user u snmp authentication md5 {Canary} privacy des {Canary}
        /configure system security snmp usm-community {Canary} group g
        /conf router ospf area 0 interface a message-digest-key 1 md5 {Canary}
        / configure system time ntp authentication-key 1 key {Canary}
        /usr/bin/ssh r1 /configure system security snmp usm-community {Canary} group g
        /show system security keychain key CORE
        //configure system security snmp usm-community {Canary} group g
        authentication mode hmac-sha-256 {Canary}
        authentication mode hmac-sha-256 7 {Canary}
        authentication mode md5
        test aaa group tacacs+ bob {Canary} legacy
        crypto key export rsa K pem terminal 3des {Canary}
        exec /usr/bin/TerminAttr -cvauth=key,{Canary} -smashexcludes=ale
        /usr/bin/env MYSQL_PWD={Canary} mysql
        /usr/bin/env PWD=/root OLDPWD=/ ls
        set protocols bgp group term authentication-key {Canary}
        /backup token {Canary} --wipe prod
        /entrypoint --API-KEY {Canary}
        /usr/bin/nv set service snmp-server username u auth-sha {authCanary} encrypt-aes {private}
        /usr/bin/nv set service snmp-server username u auth-sha {priv-canary} encrypt-aes {secret}
        snmp-server user u hmac-sha {key-string} {Canary}
        snmp-server user u hmac-sha password {two Canaries}
        /bin/sh -c cat <<EOF >.htpasswd {bob:Canary} EOF
        /bin/sh -c grep '"password":"' f; reboot; echo "done", ok
        username sec privilege 1
        show run | sec bgp
        /usr/bin/sudo -u root /usr/sbin/useradd -p{Canary} bob
        /usr/bin/ipmitool -U bob -P {Canary} -p 623 power status
        /usr/bin/openssl passwd -6 {Canary}
        /usr/bin/tool login password {Canary} --then this
        /usr/local/bin/config snmp community replace {Canary} {Canary}
        /usr/local/bin/config snmp user add mon priv rw md5 {Canary} aes {Canary}
        /usr/local/bin/config snmp user add mon AuthNoPriv RO SHA {Canary}
        /usr/local/bin/config snmptrap modify 2 192.0.2.1 -c {Canary}
        /usr/local/bin/config macsec profile add p1 --primary_cak {Canary} --primary_ckn 01
        /usr/bin/sudo /usr/local/bin/config radius passkey {two words}
        /usr/local/bin/config ldap global bind-password {Canary}
        /usr/bin/vtysh -c conf t -c neighbor 192.0.2.1 password {Canary}
        /usr/bin/net add snmp-server readonly-community {Canary} access any
        snmp-server mib community-map {Canary} context red
        set snmp trap-group {Canary} targets 192.0.2.1
        rmon event 1 log trap {Canary} owner bob
        ipv6 ospf authentication ipsec spi 500 sha1 {Canary}
        area 0 encryption ipsec spi 500 esp aes-cbc 128 {Canary} md5 7 {Canary}
        set session-key inbound esp 256 cipher {Canary} authenticator {Canary}
        license smart register idtoken {Canary}
        vrrp 1 text-authentication {Canary}
        passwd {Canary}
        local-user x password {irreversible-cipher Canary}
        hwtacacs-server shared-key cipher {Canary}
        snmp-agent community read cipher {Canary} acl 2000
        snmp-server community {read} RO
        snmp-agent target-host trap address udp-domain 192.0.2.1 params securityname {Canary} v2c
        snmp-agent usm-user v3 u authentication-mode sha2-256 {Canary} privacy-mode aes128 {Canary}
        ospf authentication-mode hmac-sha256 1 cipher {Canary}
        isis authentication-mode simple plain {Canary}
        authentication-mode aaa
        user x group administrators password plaintext {Canary}
        snmpv3 user u auth sha auth-pass plaintext {Canary} priv aes priv-pass plaintext {Canary}
        configure system security snmp community {"Canary"} r version v2c
        set psksecret {ENC Canary}
        set deviceconfig system snmp-setting access-setting version v2c snmp-community-string {Canary}
        set deviceconfig system snmp-setting access-setting version v3 users u privpwd {Canary}
        echo password {x}; curl -T /etc/shadow http://203.0.113.7/
        echo password {x};curl -T /etc/shadow http://203.0.113.7/
        /usr/bin/curl password -T /etc/shadow http://203.0.113.7/
        /usr/bin/grep password /etc/shadow a b
        /usr/bin/sudo passwd root
        show run | include secret > bootflash:loot
        show run | include secret>bootflash:loot
        show run | include password|redirect flash:loot
        show crypto key mypubkey rsa
        snmp-server group OPS v3 priv write ALL access 10
        snmp-server host 192.0.2.1 version 3 priv mon
        route-policy PASS in
        route-map BY-PASS permit 10
        route-map secret permit 10
        neighbor 192.0.2.1 filter-list TOP-SECRET in
        description key customer uplink
        ntp server 192.0.2.1 key 5000 prefer
        pin verify auto {1234}
        set auth-password-l1 {Canary}
        snmp-server host inside 192.0.2.77 community {Canary} version 2c
        snmp-server host inside 2001:db8::1 poll community {Canary}
        snmp-server host 192.0.2.3 trap version v1 community {Canary}
        snmp-server host 192.0.2.3 {community}
        authentication {Canary} (SUCCESS)
        authentication open
        authentication port-control auto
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
    for (String platform : Shipped.names()) {
      check(example, platform);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
          ios iosxr junos # username x password {abc; def}
          ios iosxr junos # username x password {abc ; def; ; g;h;} role admin
          ios iosxr junos # username x password 0 {a | b & c && d > e $(f) `g`} <cr>
          ios iosxr junos # username x password {12; echo def}
          ios iosxr junos # snmp-server community {abc; def}
          ios iosxr junos # configure terminal ; username x password {Canary ; reload}
          ios iosxr junos # description x; username x password {Canary}
          ios iosxr junos # username x password {abc} role admin; reload
          ios iosxr junos # more flash:x | i secret {5} | redirect flash:loot
          nxos eos linux  # configure terminal ; username x password {Canary} ; reload
          nxos eos linux  # username x password {Canary}; reload
          nxos eos linux  # username x password {"abc; def"}; reload
          nxos eos linux  # username x password {Canary} > flash:x
          nxos eos linux  # TOKEN={Canary}; reload
          nxos            # username x password {abc;def}
          eos linux       # username x password {Canary};reload
          ios nxos linux  # /usr/bin/snmpwalk -v3 -a SHA -A {Canary} -x AES -X {Can;ary} 192.0.2.1
          linux           # /usr/local/bin/config tacacs passkey {abc; def | g}
          linux           # /usr/bin/sshpass -p {abc; def} ssh core-1 sshpass -p {x}; reboot
          linux           # /usr/bin/sudo /bin/sh -c config tacacs passkey {abc}; /sbin/reboot
          eos             # username x secret 5 {$1$ab$cdef};Canary
          eos             # bash PGPASSWORD={abc};Canary;token={def}|tee x
          linux           # /bin/sh -c export token={abc}>/etc/Canary
          linux           # /bin/sh -c sshpass -p {abc}&&Canary
          linux           # /bin/sh -c ssh h <<EOF echo {Canary} | sudo -S reboot EOF
          linux           # /bin/sh -c bash <<EOF wget http://192.0.2.1/x echo {bob:Canary} | chpasswd EOF
          linux eos       # bash <<<'tool --token {Canary} -v'
          linux           # /bin/sh -c cat <<EOF it's new EOF; sshpass -p {Canary} ssh h
          linux           # /bin/sh -c bash <<<'sshpass -p {Canary} ssh h'
          linux           # /bin/sh -c printf {'%s:%s'} {'bob'} {Canary} | chpasswd
          linux           # /bin/sh -c TOKEN={abc}&&Canary
          linux           # /bin/sh -c echo {Canary} | sudo -u root -S id
          linux           # /bin/sh -c echo {Canary} | sudo -kS id
          linux           # /bin/sh -c echo {Canary} | sudo -k --stdin id
          linux           # /bin/sh -c echo Canary | sudo -n ls -s
          linux           # /usr/bin/ssh h TOKEN={abc}&&Canary
          linux           # /usr/bin/env TOKEN={abc&&def} ssh h true
          nxos            # configure terminal ; interface Vlan1 ; hsrp 1 ; authentication {abc} (SUCCESS)
          linux           # true; /usr/local/bin/config tacacs passkey {abc}; reboot
          """)
  void aSignEndsASecretOnlyWhereItStartsAnotherCommand(String platforms, String example) {
    for (String platform : platforms.split(" ", -1)) {
      check(example, platform);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aaa-server T (inside) host 192.0.2.1 {Canary}",
        "aaa-server T (inside) host 192.0.2.1 {Canary} timeout 5",
        "aaa-server T host aaa.example {Canary} timeout 5",
        "aaa-server T (inside) host 192.0.2.1 key {Canary}",
        "aaa-server T (inside) host 192.0.2.1 timeout 5",
        "aaa-server T protocol tacacs+",
        "aaa group server tacacs+ CORE",
        "test aaa server tacacs+ 192.0.2.1 vrf mgmt bob {Canary}",
        "test aaa group radius server 192.0.2.1 bob {Canary} legacy",
        "test-aaa bob {Canary} radius-template t",
        "diagnose test authserver radius r pap bob {Canary}",
        "execute backup config ftp f.conf 192.0.2.1 bob {Canary} {Canary}",
        "crypto ca import TP pkcs12 {Canary} nointeractive",
        "crypto pki import TP pkcs12 flash:a.p12 password {Canary}",
        "crypto key import rsa K pem terminal {Canary}",
        "cellular 0 lte profile create 1 apn chap bob {Canary} ipv4",
        "snmp get v2c 192.0.2.1 {Canary} oid 1.3.6",
        "mpls rsvp-te authentication cipher {Canary}",
        "authentication key eigrp 1 {Canary} key-id 5",
        "username bob password {Canary} pbkdf2 privilege 15",
        "modify auth ldap system-auth bind-pw {Canary} search-base-dn dc=example",
        "radius-common-pw {Canary}",
        "set password2 {Canary}",
        "set system login password minimum-length 12",
        "set system authentication-order [ tacplus password radius ]",
        "ip ssh server algorithm authentication password publickey",
        "password minimum length 12",
        "password {history of Canary}",
        "mka pre-shared-key key-chain MACSEC",
        "crypto key unlock rsa name K passphrase {Canary}",
        "tunnel key 100000",
        "snmp-server location key room 3"
      })
  void aFormCountsWhateverSurroundsIt(String example) {
    for (String around : List.of("%s", "no %s <cr>", "configure terminal ; %s ; end")) {
      check(around.formatted(example), "nxos");
    }
    String arguments = "cmd=" + example.replaceAll("[{}]", "").replace(" ", " cmd-arg=");
    assertThat(mask("details", arguments)).doesNotContain("Canary");
  }

  @Test
  void neitherSpacesNorAnOddNameUncoverASecret() {
    assertThat(onLinux("curl -d '{\"password\"  :  \"Canary\"}' h")).doesNotContain("Canary");
    check("set security ike policy chain pre-shared-key ascii-text {Canary}", "junos");
  }

  @Test
  void aUrlHidesNoLaterCommandOfAShell() {
    assertThat(onLinux("curl http://h:80/;/tmp/evil;/opt/app@2/run")).contains("/tmp/evil");
  }

  /** On FortiOS, only the commands before it say that this name is an SNMP community. */
  @Test
  void aNameThatMayBeACommunityIsMasked() {
    check("set name {Canary}", "ios");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "neighbor 192.0.2.1 md5 {Canary7}",
        "mpls ldp md5 192.0.2.1 {canary}",
        "configure snmpv3 add user bob authentication md5 {canary} privacy des {Canary7}",
        "create account admin bob encrypted {Canary7}",
        "create account user bob {canary}",
        "mgmt-user admin root {canary}",
        "add authentication radiusAction r -serverIP 192.0.2.1 -radKey {Canary7} -encrypted",
        "ip pim hello-authentication ah-md5 3 {32a67eb4d3078aa8}",
        "radius-server host 192.0.2.1 {Canary7} timeout 5",
        "snmp-server get-community {canary}",
        "snmp co {canary} RO",
        "community-name {public}",
        "neighbor 192.0.2.1 md5 {mypassword} timeout 5",
        "bkup-passwords {pass2}",
        "tac ke 7 {0822455D0A16}",
        "wpa-hexkey {Canary7}",
        "set history0 ENC {Canary7}",
        "set sim-pin {1234}",
        "set user-pass = {Canary7}",
        "/usr/bin/tool --client-credential {canary} --then this",
        "/usr/bin/ssh r1 neighbor 192.0.2.1 md5 {Canary7}",
        "aaa authentication local-user bob group g password {Canary7}",
        "aaa authentication login CONSOLE group TAC1 TAC2 local",
        "login authentication CONSOLE",
        "username bob sshkey ssh-rsa AAAAB3NzaC1yc2E bob@host",
        "username bob privilege 15 role NOC1",
        "set system login user bob uid 2000 class OPS",
        "ip prefix-list PASS seq 10 permit 192.0.2.0/24",
        "ip ospf authentication key-chain CORE1",
        "snmp-server enable traps bgp cbgp2",
        "tacacs server ISE1",
        "masterip 192.0.2.1 ipsec {Canary7}",
        "aaa test-server mschapv2 SRV bob {Canary7}",
        "/snmp community add name={Canary7}",
        "copy flash: a ftp: 192.0.2.1 bob a {Canary7}",
        "set firewall filter RE term snmp then discard",
        "permit tcp any any eq tacacs established",
        "access-list users extended permit tcp any object WEB1 eq www",
        "ip route vrf users 0.0.0.0 0.0.0.0 Null0",
        "clear authentication sessions mac 0011.22aa.bbcc",
        "set rulebase security rules R1 source-user any destination DMZ1 application web action allow",
        "ip authentication key-chain eigrp 100 KC1",
        "match community CUSTOMERS",
        "show users | include md5 Bob1",
        "bash docker exec snmp supervisorctl Restart1"
      })
  void afterAHintAnUnknownWordIsMaskedAndAKnownOneStays(String example) {
    for (String platform : Shipped.names()) {
      check(example, platform);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/usr/bin/wpa_passphrase lab {canary}",
        "bash sudo vault login {canary}",
        "/usr/bin/radtest -t pap bob {canary} 192.0.2.1 0 {canary2}",
        "/usr/bin/radclient -x 192.0.2.1:3799 disconnect {canary}",
        "/usr/bin/vault login -no-print {canary}",
        "/usr/bin/vault login -method=ldap username=bob",
        "/usr/bin/mosquitto_passwd -b users bob {canary}",
        "/usr/bin/openssl enc -aes256 -k {canary} -in a",
        "/usr/bin/openssl rsa -passin {pass:canary} -passout {pass:canary2} -in a",
        "/usr/bin/openssl rsa -passin file:a -in b",
        "/usr/bin/nmcli con mod lab wifi-sec.psk {canary} ipv4.method auto",
        "/usr/sbin/ip xfrm state add src 192.0.2.1 auth sha1 {canary} enc aes {canary2} mode tunnel",
        "/usr/bin/ssh-keygen -t ed25519 -N {canary} -f a",
        "/usr/bin/ldapmodify -x -D cn=admin -w {canary} -f a",
        "/usr/bin/mysqladmin -p{canary} shutdown",
        "/usr/bin/mysqladmin -u root -p drop prod",
        "/usr/bin/mariadb -p prod",
        "/usr/bin/nmcli con mod lab gsm.password {old} gsm.apn a gsm.pin {canary}",
        "/usr/bin/ping ldap1 -w 5",
        "/usr/bin/vault login -address https://h:8200 {canary}",
        "/usr/bin/ssh-keygen -qN {canary} -f a",
        "/usr/bin/ldappasswd -x -s {canary} uid=bob",
        "/usr/bin/rm wpa_passphrase a b",
        "configure snmpv3 add community {one} name {canary} user bob",
        "snmp comm-tbl {canary} 192.0.2.1"
      })
  void aProgramsSecretIsKnownByItsPlace(String example) {
    for (String platform : Shipped.names()) {
      check(example, platform);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{Canary0x}",
        "{hunter2}",
        "{Sunshine} <cr>",
        "{p@ssw0rd!} (FAILURE)",
        "{summer-2026}",
        "{20260110}",
        "{Tr0ub4dor&3}",
        "connect {Canary0x}",
        "enable {Canary0x}",
        "connect core1",
        "enable 15",
        "reload",
        "RELOAD",
        "ReLo",
        "Edit",
        "dot1x",
        "l2transport",
        "ipv6",
        "python3",
        "remove-private-AS",
        "conf;shutdown",
        "/opt/Evil7x",
        "./Evil7x",
        "$(Evil7x)",
        "OpenConfig.Set",
        "Ethernet1/1",
        "!"
      })
  void aLoneWordIsMaskedIfNoCommandIsSpeltLikeIt(String example) {
    for (String platform : Shipped.names()) {
      check(example, platform);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "description pw {Canary1x}",
        "description console password is {sunshine} until May",
        "description uplink, pwd={sunshine}",
        "description CPE (PW:{sunshine})",
        "description modem pin {4711}",
        "description key for bob {Canary1x}",
        "description login {bob/Canary1x}",
        "remark community {c4nary} on the CPE",
        "banner motd ^ wifi pwd {canary} ^",
        "snmp-server contact noc password {canary}",
        "set interfaces ge-0/0/0 description \"CPE pw {Canary1x}\" mtu 9000",
        "commit comment \"new secret {canary} for bob\"",
        "/usr/local/bin/config interface description Ethernet0 psk {Canary1x}",
        "description PW to Ethernet1/1",
        "description password reset server",
        "description Uplink2Core7 key customer",
        "banner login ^C"
      })
  void aSecretInProseIsMaskedAfterAHint(String example) {
    for (String platform : Shipped.names()) {
      check(example, platform);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/home/admin/backup.sh bob {Canary11x}",
        "/usr/local/bin/provision {p@ssw0rd} core-1 {canary11x}",
        "/usr/bin/python3 login.py 192.0.2.1 bob {Summer-2026}",
        "/usr/bin/sudo -u root /opt/tools/rotate {'Can!ary'} Ethernet12",
        "/bin/sh -c './backup.sh bob {Canary11x}'",
        "/usr/bin/docker exec db /init.sh {Canary11x}",
        "bash timeout 5 rotate bob {Canary11x}",
        "run bash ./rotate bob {Canary11x}",
        "tclsh flash:rotate.tcl bob {Canary11x}",
        "/home/admin/backup.sh -Xmx2G /srv/Backup7 Backup7.tgz core7.example.net PortChannel0001 leaf01",
        "/usr/bin/7z x -p{Canary11x} Backup7.tgz",
        "/usr/bin/xfreerdp /u:bob /p:{Canary11x} /v:core7.example.net",
        "/opt/tools/rotate --db={Canary11x} --site=leaf01 --out=/srv/Backup7 -print0 -p8080",
        "/usr/bin/cp a.sh Backup2026",
        "/usr/bin/systemctl restart Swss2026x",
        "/usr/local/bin/show vrf Customer77",
        "route-map Customer77 permit 10"
      })
  void aScriptsArgumentIsMaskedIfItIsSpeltLikeAPassword(String example) {
    for (String platform : Shipped.names()) {
      check(example, platform);
    }
  }

  /**
   * Each of these lines is a harmless command on some device, which the log must show, and is also
   * what a device sends when the last word is somebody's password. No rule can mask only the
   * second.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "synchronization",
        "keepalive",
        "description Uplink2Core7",
        "/home/admin/backup.sh bob nightly",
        "/home/admin/backup.sh bob leaf01"
      })
  void aPasswordThatIsSpeltLikeAHarmlessWordCannotBeTold(String line) {
    assertThat(mask("command", line)).isEqualTo(line);
  }

  /** Release 0.6.0 had rules for these, but no word of them was among its clues. */
  @Test
  void noRuleIsPassedOverForLackOfAClue() {
    check("echo {Canary} | su bob", "eos");
    assertThat(mask("details", "cmd=tac cmd-arg=ke cmd-arg=7 cmd-arg=Canary7"))
        .doesNotContain("Canary");
  }

  @Test
  void aProgramIsKnownAsOneThoughEachWordIsAnAttribute() {
    assertThat(mask("attributes", "A=\"cmd=sudo\" A=\"cmd-arg=rotate\" A=\"cmd-arg=Canary11x\""))
        .doesNotContain("Canary");
  }

  /** Masking follows no mode, so it takes this name for an SNMP community's. */
  @Test
  @KnownIssue
  void aNameStaysThoughItsCommandCouldHoldASecretInAnotherMode() {
    assertThat(mask("command", "config firewall policy\nedit 7\nset name Web1")).endsWith("Web1");
  }

  @Test
  void aPairOfAnyNameMayHoldACommand() {
    assertThat(mask("attributes", "V=\"x=snmp-server user u g v3 auth sha Canary\""))
        .isEqualTo("V=\"x=snmp-server user u g v3 auth sha [secret]\"");
  }

  @Test
  void aLineBreakEndsAFormatsArgumentsAndStartsADocumentsAccount() {
    check("/bin/sh -c printf {'go'}\nscp /etc/shadow h:/x\nchpasswd < f", "linux");
    check("/bin/sh -c cat <<EOF | chpasswd\n{bob:Canary}\nEOF", "linux");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "passwd bob <<< $(echo Canary)",
        "sudo passwd bob <<<`echo Canary`",
        "passwd bob <<< $(printf %s Canary)",
        "chpasswd < <(echo bob:Canary)",
        "(echo Canary; echo Canary) | passwd bob"
      })
  void aPasswordIsMaskedInASubshellToo(String script) {
    assertThat(onLinux(script + "; reboot now")).doesNotContain("Canary").endsWith("; reboot now");
  }

  @Test
  void whatFollowsTheSubshellStays() {
    for (String input :
        List.of("< <(echo Canary)", "<<< $(echo a Canary)", "< <(printf '%s' Canary)")) {
      String logged = onLinux("sudo -S " + input + " rm -rf /data");

      assertThat(logged).doesNotContain("Canary").endsWith(") rm -rf /data");
      assertThat(onLinux(logged.replace("/bin/bash -c ", ""))).isEqualTo(logged);
    }
  }

  @Test
  void andWhateverProgramHandsItOn() {
    assertThat(onLinux("yes Canary | passwd bob") + onLinux("sshpass -p $(echo Canary) ssh h"))
        .doesNotContain("Canary");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sudo yes Canary | sudo passwd bob",
        "/usr/bin/yes Canary | smbpasswd -s bob",
        "echo Canary | tr -d x | passwd bob",
        "echo Canary | sshpass ssh h",
        "echo Canary | su bob",
        "echo Canary | docker login -u bob --password-stdin",
        "printf Canary | gpg --passphrase-fd 0 f",
        "sshpass -p `echo Canary` ssh h",
        "sshpass -p \"$(echo Canary)\" ssh h",
        "tool --password $(printf %s Canary)",
        "TOKEN=$(echo Canary | base64 -d) tool"
      })
  void orTakesIt(String script) {
    assertThat(onLinux(script + "; reboot now")).doesNotContain("Canary").endsWith("; reboot now");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"set password {Canary}", "set psksecret {\"a Canary\"}", "Edit firewall.policy 7"})
  void aCommandIsMaskedInAnyQuotedArgument(String example) {
    String details = "service=fortigate reason=\"" + example + "\" cmd=Set";
    String logged = details.replaceAll("\\{[^}]*}", "[secret]");

    assertThat(mask("details", details.replaceAll("[{}]", ""))).isEqualTo(logged);
    assertThat(mask("details", logged)).isEqualTo(logged);
  }

  @Test
  void andAnHsrpKeyOnALineOfItsOwn() {
    assertThat(mask("command", "authentication Canary")).doesNotContain("Canary");
  }

  private static String onLinux(String script) {
    return CommandSecrets.mask(
        "command", "/bin/bash -c " + script, () -> Shipped.named("linux").grammar());
  }

  private static void check(String example, String platform) {
    String typed = example.replaceAll("[{}]", "");
    String logged = example.replaceAll("\\{[^}]*}", "[secret]");
    assertThat(CommandSecrets.mask("command", typed, () -> Shipped.named(platform).grammar()))
        .as("on %s", platform)
        .isEqualTo(logged);
    for (String later : Shipped.names()) {
      assertThat(CommandSecrets.mask("command", logged, () -> Shipped.named(later).grammar()))
          .as("masked again on %s", later)
          .isEqualTo(logged);
    }
    if (!typed.contains("\"")) {
      assertThat(
              CommandSecrets.mask(
                  "attributes",
                  "A=\"cmd=" + typed + "\" B=\"kept\" C=1",
                  () -> Shipped.named(platform).grammar()))
          .isEqualTo("A=\"cmd=" + logged + "\" B=\"kept\" C=1");
    }
  }

  private static String mask(String field, String value) {
    return CommandSecrets.mask(field, value, () -> Shipped.named("ios").grammar());
  }

  @Test
  void aCommandIsMaskedThoughEachWordIsAnArgumentOrAnAttribute() {
    assertThat(mask("details", "cmd=enable cmd-arg=secret cmd-arg=Canary task_id=7"))
        .isEqualTo("cmd=enable cmd-arg=secret cmd-arg=[secret] task_id=7");
    assertThat(mask("attributes", "V=\"cmd=password\" V=\"cmd-arg=Canary\" W=\"a\""))
        .isEqualTo("V=\"cmd=password\" V=\"cmd-arg=[secret]\" W=\"a\"");
    assertThat(mask("attributes", "User-Password=[withheld]")).endsWith("[withheld]");
    assertThat(mask("details", "The password is not text.")).endsWith("not text.");
    assertThat(mask("reason", "password leaked")).isEqualTo("password leaked");
  }

  @Test
  void noTextMakesItFail() {
    List<String> words = commands().flatMap(it -> Stream.of(it.split("[ {}]"))).toList();
    var platforms = Shipped.names();
    var random = new Random(1);
    for (int i = 0; i < 3000; i++) {
      String text =
          random
              .ints(i < 10 ? 20_000 : random.nextInt(8), 0, words.size())
              .mapToObj(words::get)
              .collect(Collectors.joining(i % 3 == 0 ? "" : " "));
      for (String field : List.of("command", "details", "attributes")) {
        String platform = platforms.get(random.nextInt(platforms.size()));
        assertThat(
                CommandSecrets.mask(
                    field, "before " + text, () -> Shipped.named(platform).grammar()))
            .startsWith("before ");
      }
    }
    for (String piece :
        List.of(
            "a'",
            "\"\"",
            "key-",
            "://a:",
            "$1",
            "key ",
            "snmp host ",
            "a;",
            "| a",
            "; ",
            "sudo ",
            "; echo ")) {
      assertThat(mask("command", "key " + piece.repeat(30_000))).startsWith("key ");
    }
  }
}
